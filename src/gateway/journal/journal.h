#pragma once

#include <functional>

#include "gateway/journal/disk_check.h"
#include "gateway/journal/follower.h"
#include "gateway/journal/keeper_contact.h"
#include "gateway/journal/roster_choice.h"
#include "gateway/journal/sign_over.h"
#include "gateway/journal/standing.h"

namespace grove::journal {

struct JournalConfig {
  Peer self;
  std::vector<Peer> others;  // Every other host that may hold a copy. Names are distinct.
  Run run = 0;
  bool is_reserve = false;  // It leads only while no other kind of member can.
  JournalId id = 0;
  std::function<void()> before_overruling;  // As for a Copy.
  // A person has given up copies, and this one is about to forget that it may lack records. False puts that
  // off.
  std::function<bool()> before_giving_up;
};

// One host's part in a gateway's journal: docs/dev/journal.md. It chooses whether to lead or follow.
// Poll it after any call that changes it. A poll waits for the disk, so give it a thread of its own.
//
//   if (journal.can_append()) position = journal.append(record);
//   ...
//   if (journal.copy().is_committed(position)) acknowledge();
class Journal final : public Machine {
 public:
  // It must not call back. The answer, if one comes, goes to hear().
  using AskKeeper = std::function<void(const RosterRequest&)>;

  // Keeps the references.
  Journal(const JournalConfig& config, Transport& transport, JournalDisk& disk, AskKeeper ask_keeper);
  Journal(const Journal&) = delete;

  const Copy& copy() const { return copy_; }
  // It is the primary, and all records of earlier terms are committed.
  bool is_serving() const;
  // It follows a primary, and has caught up.
  bool is_standing_by() const { return follower_ && follower_->has_caught_up(); }
  bool is_member() const { return copy_.roster().has(self_.name); }
  bool is_current() const { return standing_.is_current(); }
  bool has_lost_only_copy() const { return standing_.has_lost_only_copy(); }
  // Its partner has signed the journal over, so this is the only copy though the roster has two.
  bool goes_on_alone() const { return sign_over_.goes_on_alone(); }
  bool awaits_spare() const { return standing_.awaits_spare(); }
  // The host that it follows.
  std::optional<HostName> primary() const;
  // It rises whenever another host may have changed this copy.
  std::uint64_t followings() const { return followings_; }
  std::vector<HostName> absent_hosts() const;
  // Those in reach whose disks are far slower than another's. This one may be among them.
  std::vector<HostName> slow_hosts() const;
  TimeSpent syncs() const { return disk_.syncs(); }
  // On the disks of this host and of the other members.
  bool all_have_room() const;
  // Of the hosts in reach that could take the readings.
  bool none_has_room() const;
  // Another host has caught up with this primary, means to stay, and is no reserve.
  bool has_heir() const;
  // It follows one that is no reserve, and goes on taking readings.
  bool has_willing_primary() const;
  // Of the other hosts that it is connected to, and can share its copy with.
  bool any_other(const std::function<bool(const Stance&)>& test) const;
  const OtherHosts& others() const { return others_; }
  // If not, senders must wait. A record that will let old ones be forgotten needs only is_serving().
  bool can_append() const { return is_serving() && has_room_ && primary_->has_room(); }

  // From 1 to max_record_bytes. Until it is committed, another primary may replace it.
  Position append(Bytes content);
  // Lets all hosts free the records before this committed one. Requires is_serving().
  void forget_before(LogIndex index);
  // Gives way to another host, if there is one, until it is no member.
  void leave() { is_leaving_ = true; }
  // The process is about to end. If the keeper does not answer, this lets the other member go on alone.
  // Append nothing more, and poll until may_stop(), or for max_time_to_sign_over.
  void stop();
  bool may_stop() const { return sign_over_.is_finished(); }
  // For the other hosts to hear.
  void set_intent(Intent intent) { intent_ = std::move(intent); }
  void set_overruled(bool was_overruled) { was_overruled_ = was_overruled; }
  // This copy is no old one. If it is the only member's, it then needs to ask nobody.
  void trust_disk() { standing_.trust_disk(); }
  void set_retired(bool is_retired) { standing_.set_retired(is_retired); }
  void set_others(const std::vector<Peer>& others, Micros now);
  void hear(const RosterAnswer& answer);

  // A member whose key has been replaced reaches neither this host nor the keeper. A reserve that lacks
  // inputs therefore calls a missing one, asks the keeper to let it go on alone, and tells it the answer.
  std::optional<HostName> member_to_call() const;
  // It answered that it leads under this roster.
  void give_way_to(const HostName& member, Revision roster);
  // The other end. Returns that answer, which is empty unless it leads.
  Revision hear_from_reserve(const Roster& roster);

  // Unless the two hosts have proved to each other that they share their keys, no record passes between them.
  void on_connected(ConnectionId connection, const Peer& peer, bool shares_keys, Micros now);
  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override {
    on_connected(connection, peer, true, now);
  }
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

 private:
  OtherHost* owner_of(ConnectionId connection);
  void take(OtherHost& sender, const Message& message, Micros now);
  void take_invite(OtherHost& sender, const Invite& invite, Micros now);
  void learn(const Roster& roster, HistoryId history);
  void lose(const OtherHost& other);
  bool is_cut_short() const {
    return is_member() && !follower_ && !primary_ && copy_.last() < copy_.committed();
  }
  void ask_for_patch(Micros now);
  void watch_disk(Micros now);
  void review_standing(Micros now);
  bool can_do_without_slow_hosts() const;
  void choose_role();
  bool should_lead() const;
  bool is_outbid() const;
  void begin_term();
  void step_down();
  void tell_others(Micros now);
  std::vector<HostName> wanted_change(Micros now);
  std::vector<HostName> first_members(Micros now) const;
  bool defers_to_missing_member(Micros now);
  void ask_keeper(Micros now);

  const Peer self_;
  const JournalId id_;
  Run run_;
  const bool is_reserve_;
  Transport& transport_;
  JournalDisk& disk_;
  const AskKeeper ask_keeper_;
  const std::function<bool()> before_giving_up_;
  Copy copy_;
  OtherHosts others_;
  Standing standing_;
  SignOver sign_over_;
  HistoryId history_ = 0;
  bool is_leaving_ = false;
  Intent intent_;
  bool was_overruled_ = false;
  std::uint64_t followings_ = 0;
  HostName followed_;
  bool has_room_ = false;
  DiskCheck disk_check_;
  Micros tries_disk_at_ = 0;
  Micros scrub_at_ = 0;
  Micros asks_for_patch_at_ = 0;

  std::optional<Follower> follower_;
  std::optional<Primary> primary_;
  std::optional<RosterChoice> choice_;  // While it leads, from one of its terms to the next.
  bool is_sync_due_ = false;

  Micros started_at_ = never;
  Micros misses_member_since_ = never;
  std::optional<HostName> gives_way_to_;
  KeeperContact keeper_;
};

}  // namespace grove::journal
