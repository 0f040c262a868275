#pragma once

#include "base/backoff.h"
#include "gateway/journal/other_host.h"

namespace grove::journal {

// Tells whether this host's disk is far slower than another's: docs/dev/slow-parts.md.
class DiskCheck {
 public:
  // Call it at every poll.
  void review(TimeSpent syncs, const OtherHosts& others, Micros now);

  std::optional<Delays> syncs() const { return syncs_.figure(); }
  bool is_slow() const { return is_slow_; }

 private:
  SyncDelays syncs_;
  bool is_slow_ = false;
  Micros seemed_slow_at_ = 0;
  // It must seem well for this long, since a disk may be slow only while it has work.
  Backoff probation_{second, 600 * second, 600 * second};
};

}  // namespace grove::journal
