#pragma once

#include "gateway/journal/copy.h"
#include "gateway/journal/other_host.h"

namespace grove::journal {

// One term, as a backup or a spare sees it: it makes its copy equal to the primary's.
class Follower {
 public:
  // Promises the term, and says so. Keeps the references.
  Follower(Copy& copy, OtherHost& primary, const Invite& invite, Micros now);

  const HostName& primary() const { return primary_.peer().name; }
  // False once the connection has ended, or the primary has left the term.
  bool has_primary() const;
  // It has synced all that the primary had at its invitation. If it is a member, that now waits for it.
  bool has_caught_up() const { return !is_primary_alone_ && told_ && *told_ >= invited_at_; }

  void hear(const OtherHost& sender, const Append& append);
  // Syncs, and says how far.
  void advance(Micros now);

 private:
  Copy& copy_;
  OtherHost& primary_;
  Term term_;
  LogIndex invited_at_;
  LogIndex next_;
  bool is_primary_alone_;
  bool has_begun_ = false;
  std::optional<LogIndex> told_;
};

}  // namespace grove::journal
