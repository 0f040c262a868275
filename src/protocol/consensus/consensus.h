#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <optional>
#include <random>

#include "base/machine.h"
#include "base/patience.h"
#include "protocol/consensus/applier.h"
#include "protocol/consensus/follower_feed.h"
#include "protocol/consensus/raft_core.h"
#include "protocol/consensus/read_barrier.h"
#include "protocol/consensus/replica_link.h"
#include "protocol/consensus/restart_rule.h"

namespace grove {

struct ConsensusSettings {
  ReplicaId id = 1;
  // Those that it has addresses for. A log that has no membership yet begins with them all.
  std::uint32_t replica_count = default_replica_count;
  std::uint64_t seed = 0;
  Micros election_timeout = 300 * millisecond;
  CheckpointPolicy checkpoints;
};

// One replica of the log, without I/O. Give it the connections of peers whose role is replica, and poll
// it when the storage has synced something and after any call that is not const. Any call may throw
// UserError if the disk fails, or contradicts what the others have committed after an override or a restore.
class Consensus final : public Machine, public ReplicatedLog {
 public:
  // Keeps the references. The storage must have nothing unsynced.
  Consensus(ConsensusSettings settings, Transport& transport, LogStorage& storage);

  // Before anything else. Restores the newest checkpoint that is not past `newest_restorable`.
  void start(LogApplication& application, LogIndex newest_restorable = std::numeric_limits<LogIndex>::max());

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;
  // Whether it dialled or accepted this connection.
  bool owns(ConnectionId connection) { return find(connection) != nullptr; }

  std::uint64_t leading_term() const override;
  bool has_room() const override;
  // The entry must not be empty.
  void propose(Bytes entry) override;

  // Returns a ticket. Once reads_passed() reaches it, the application holds everything that had been
  // committed anywhere before this call. That never happens on a replica that is cut off.
  std::uint64_t begin_read();
  std::uint64_t reads_passed() const { return reads_.passed(); }

  // The log can be cut only at a checkpoint: see LogStorage::drop_before.
  void drop_before(LogIndex index) { storage_.drop_before(std::min(index, applied_index() + 1)); }
  void request_checkpoint() { applier_->request_checkpoint(); }

  // Messages beside the log, which may be lost. Peer 0 is every peer.
  void send_aside(ReplicaId peer, const Bytes& content);
  void on_aside(std::function<void(ReplicaId peer, Bytes content)> take) { take_aside_ = std::move(take); }

  // Whether it leads, or its log has proved to be the leader's.
  bool is_in_step() const { return leads() || (tenure_.leader != 0 && tenure_.matched_index != 0); }

  // True from the start until the restart rule is met.
  bool recovering() const { return !core_; }
  // Recovering, or without a leader and behind the log that its peers told it of.
  bool waits_for_peers() const { return recovering() || (tenure_.leader == 0 && is_behind_floor()); }
  // Before the first poll: see RestartRule::resume_in.
  void resume_in(Term term) { restart_rule_.resume_in(term); }
  // Lets the replicas begin a log if they all prove to be empty.
  void found_log();
  // The operator's override, while it waits for peers: see RestartRule::override. It loses whatever only an
  // absent or emptied replica held. `term` must be above any that such a replica can have reached.
  void override_restart_rule(Term term);
  // For a leader: goes on in this later term, and loses nothing. It may have to be called again.
  void skip_to_term(Term term);

  // Whether another replica would serve the campus better. This one then hands the lead on, and stands last.
  void set_outdone(bool is_outdone) { is_outdone_ = is_outdone; }
  // While others have links to relays and this one has none, it stands last, but keeps a lead that it has.
  void set_unlinked(bool is_unlinked) { is_unlinked_ = is_unlinked; }
  bool could_lead() const;
  // A leader proposes no more, and passes the lead to the first of the `heirs` that has its whole log. That
  // is over once another replica leads, or after an election's timeout, when this one may still lead.
  void hand_over(std::vector<ReplicaId> heirs, Micros now);
  bool is_handing_over() const { return handover_.has_value(); }

  // The operator's handover. False if this replica does not lead, or `heir` is not ready for it yet.
  // Throws UserError if that one may not lead.
  bool pass_lead_to(ReplicaId heir, Micros now);

  // Gives it links to so many replicas, which changes no vote. Throws UserError.
  void set_replica_count(std::uint32_t count, Micros now);
  // A leader logs the wish, and it or its successors then add or remove one replica at a time. False if this
  // replica cannot log anything now. Throws UserError if the wish is impossible.
  bool ask_for(const MembershipWish& wish);
  const Membership& membership() const { return membership_; }

  LogIndex applied_index() const { return applier_->applied().index; }
  ReplicaStatus status() const;
  // Replaces this replica's bulletin in the status of those that it can reach.
  void post_bulletin(Bytes content) { broadcast(bulletin_ = {std::move(content)}); }

 private:
  struct Member {
    ReplicaLink link;
    std::optional<FollowerFeed> feed;  // While this replica leads.
    Micros heard_at = 0;
    std::optional<Term> led_term;  // If it then led.
    std::uint64_t probe_answered_in_term = 0;
    Bytes bulletin;
    Term heard_term = 0;
    bool has_answered_leader = false;  // Since a majority last had.
    // What it has said on this connection, and so since its last start.
    std::optional<std::uint64_t> meetings;
    std::uint64_t probe_answered = 0;
    bool has_voted = false;  // In the vote or pre-vote that this replica waits for.
  };
  // What this replica itself counts for in a majority.
  enum class Own : std::uint64_t { nothing = 0, anything = std::numeric_limits<std::uint64_t>::max() };

  template <class ValueOf>
  std::uint64_t reached_by_majority(ValueOf value_of, Own own = Own::anything) const {
    return membership_.reached_by_majority([&](ReplicaId id) -> std::uint64_t {
      return id == settings_.id ? static_cast<std::uint64_t>(own) : std::invoke(value_of, *find_peer(id));
    });
  }
  template <class Test>
  bool holds_for_majority(Test test, Own own = Own::anything) const {
    return reached_by_majority(test, own) != 0;
  }
  static bool can_store(const Member& member) { return member.link.peer_has_room(); }

  struct Handover {
    std::vector<ReplicaId> heirs;
    Micros deadline;
    bool is_told;
  };

  // consensus.cpp
  Member* find(ConnectionId connection);
  const Member* find_peer(ReplicaId id) const;
  void dispatch(Member& from, const replica_message::Message& message);
  void handle(Member& from, const replica_message::Aside& aside);
  void broadcast(const replica_message::Body& body);
  void set_time(Micros now);
  Micros tick_gap() const;
  void tick();
  void on_link_lost(const Member& member);
  bool leads() const { return core_ && core_->role() == RaftCore::Role::leader; }
  void watch_disk();
  bool disk_hangs() const;
  bool application_hangs() const;
  bool should_step_down() const;

  // consensus_status.cpp
  bool is_catching_up() const;
  std::string trouble() const;
  std::string what_it_waits_for() const;

  // consensus_recovery.cpp
  bool is_behind_floor() const { return !restart_rule_.may_lead(storage_.last()); }
  void send_probe();
  void note_meeting(Member& from, std::uint64_t meetings);
  bool is_fresh(const Member& member) const { return member.probe_answered >= first_fresh_probe_; }
  LogPosition log_to_report();
  void send_report(Member& to, std::uint64_t probe_number);
  void on_report(Member& from, Term term, const replica_message::Report& report);
  void confirm_reads();
  void conclude_survey();
  void start_core(LogPosition committed);
  void request_mending();
  void skip_lost_entry(LogIndex lost);
  void handle(Member& from, const replica_message::MendRequest& request);
  void handle(Member& from, const replica_message::Mend& mend);
  void handle(Member& from, const replica_message::Committed& committed);

  // consensus_election.cpp
  void adopt_term(Term term);
  void follow_core();
  Micros election_timeout() const;
  bool stands_last() const {
    return !storage_.has_room() || is_outdone_ || is_unlinked_ || is_catching_up() || application_hangs() ||
           !membership_.prefers_as_leader(settings_.id);
  }
  void delay_election();
  void hasten_election();
  void campaign();
  void ask_for_votes(const std::optional<replica_message::VoteRequest>& request);
  void forget_votes();
  void count_votes();
  void handle(Member& from, const replica_message::VoteRequest& request);
  void handle(Member& from, const replica_message::Vote& vote);

  // consensus_handover.cpp
  void tend_handover();
  void leave_lead_to_preferred();
  void handle(Member& from, const replica_message::TakeOver& take_over);

  // consensus_membership.cpp
  void load_membership();
  void follow_membership();
  void drop_spare_links();
  void adopt_membership(const Membership& membership);
  void begin_membership();
  void log_membership(Membership next);
  ReplicaId awaited_by_change() const;
  bool has_committed_membership() const;
  void tend_membership();

  // consensus_replication.cpp
  void hear_leader(const Member& leader);
  void handle(Member& from, const replica_message::Append& append);
  void handle(Member& from, const Checkpoint& checkpoint);
  void handle(Member& from, const replica_message::Stored& stored);
  void handle(Member& from, const replica_message::Mismatch& mismatch);
  void append_own(Bytes content);
  void note_answer(Member& from);
  LogIndex stored_by(const Member& member) const;
  void advance_commit(LogIndex synced);
  void acknowledge();

  ConsensusSettings settings_;
  Transport& transport_;
  LogStorage& storage_;
  std::mt19937_64 random_;
  replica_message::Standing standing_;
  Membership membership_;       // As in the standing, or by the settings while none is known.
  std::deque<Member> members_;  // By number. There is one for each peer that votes, and maybe for others.
  replica_message::Bulletin bulletin_;
  RestartRule restart_rule_;
  ReadBarrier reads_;
  std::function<void(ReplicaId, Bytes)> take_aside_;
  std::optional<Applier> applier_;
  std::optional<RaftCore> core_;  // Absent while recovering.
  LogPosition newest_checkpoint_at_start_ = log_origin;
  LogIndex commit_index_ = log_origin.index;
  Term override_term_ = 0;

  Micros now_ = 0;
  Micros tick_at_ = 0;
  Micros election_at_ = never;
  unsigned elections_without_leader_ = 0;
  unsigned terms_without_leader_ = 0;
  Patience patience_;
  std::uint64_t probe_number_ = 0;
  std::uint64_t first_fresh_probe_ = 0;
  bool probe_wanted_ = false;
  std::size_t mending_requests_ = 0;
  bool is_outdone_ = false;
  bool is_unlinked_ = false;
  std::optional<Handover> handover_;
  LogIndex synced_at_last_tick_ = 0;
  Micros disk_busy_since_ = never;         // With no entry synced since.
  Micros application_busy_since_ = never;  // With no entry applied since.
  LogIndex applied_at_last_tick_ = 0;

  // What holds for one role in one term.
  struct Tenure {
    Term term = 0;
    RaftCore::Role role = RaftCore::Role::follower;
    ReplicaId leader = 0;
    // As a follower.
    Micros leader_heard_at = 0;
    LogIndex leader_commit = 0;
    LogIndex matched_index = 0;
    LogIndex acknowledged_index = 0;
    Micros acknowledged_at = 0;
    bool owes_acknowledgment = false;
    replica_message::Report leader_report;  // The newest that answers a probe and has a commit index.
    // As a candidate in its pre-vote, which it has given up for a rival's.
    bool has_yielded = false;
    // As a candidate whose pre-vote has passed.
    std::optional<replica_message::VoteRequest> vote_request;
    // As the leader.
    Micros elected_at = 0;
    LogIndex opening_index = 0;
    std::deque<std::size_t> uncommitted_weights;  // Of the entries up to the last.
    std::size_t uncommitted_bytes = 0;
    LogIndex recent_commit = 0;  // Which a newcomer must have reached.
    Micros recent_commit_at = 0;
    Micros next_offer_of_lead = 0;
  };
  Tenure tenure_;
};

}  // namespace grove
