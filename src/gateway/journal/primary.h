#pragma once

#include "gateway/journal/byte_window.h"
#include "gateway/journal/copy.h"
#include "gateway/journal/other_host.h"

namespace grove::journal {

// One term, as its primary sees it: it feeds every other host, and commits what all members have synced.
class Primary {
 public:
  // The copy must be current, and have promised the term. Keeps the references. It `is_alone` if the other
  // member has signed the journal over.
  Primary(HostName self, Copy& copy, OtherHosts& others, bool is_alone);

  const Term& term() const { return term_; }
  bool is_alone() const { return is_alone_; }
  // All members follow, and all records from before the term are committed.
  bool is_established() const { return !is_spent_ && copy_.committed().term == term_; }
  bool has_room() const;
  // A member follows a term only once, since its disk may meanwhile have forgotten a later promise.
  bool is_spent() const { return is_spent_; }
  bool is_followed_by(const HostName& host) const;
  // It follows, and lacks no more than is on its way.
  bool is_close_behind(const HostName& host) const;
  // It follows, and lacks more.
  bool is_far_behind(const HostName& host) const;

  // Its disk is slow, and this primary can do without it. Once it is no member, it gets no records, since it
  // passes its senders' writes on only between its syncs.
  bool passes_over(const OtherHost& other) const {
    return is_passing_over_ && other.status() && other.status()->stance.is_slow;
  }

  void set_passing_over(bool is_so) { is_passing_over_ = is_so; }
  Position append(Bytes content);
  void hear(const HostName& host, const Follow& follow, Micros now);
  void hear(const HostName& host, const Synced& synced);
  // Its connection has ended.
  void lose(const HostName& host);
  // Invites, commits and sends.
  void advance(Micros now);

 private:
  struct Feed {
    ByteWindow unanswered;
    LogIndex next = 0;  // 0 while it is only invited.
    std::optional<LogIndex> synced;
    LogIndex first_kept = 0;  // As it was last told.
  };

  bool waits_for(const HostName& host) const { return !is_alone_ && copy_.roster().has(host); }
  void invite(Micros now);
  void commit();
  bool can_take_more(const OtherHost& other, const Feed& feed) const;
  void send_next(OtherHost& other, Feed& feed, Micros now);

  HostName self_;
  Copy& copy_;
  OtherHosts& others_;
  Term term_;
  bool is_alone_;
  std::map<HostName, Feed> feeds_;
  ByteWindow uncommitted_;
  // What an only member may write while a spare is far behind: half of what that has taken, so it catches up.
  std::int64_t lead_bytes_ = 0;
  bool is_spent_ = false;
  bool is_passing_over_ = false;
};

}  // namespace grove::journal
