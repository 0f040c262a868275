#pragma once

#include <deque>

#include "base/units.h"

namespace grove::gateway {

// Decides how far time may be closed to further readings. That is `lateness` behind the clock, unless an
// input has been interrupted and may still owe older readings. All times are Unix times.
class Sealer {
 public:
  // How long sealing waits for the next part of a backlog.
  static constexpr Micros backlog_pause = 2 * second;

  explicit Sealer(Micros lateness) : lateness_(lateness) {}

  // An input could not deliver until now. Its backlog starts within `patience`.
  void await_backlog(Micros now, Micros patience);
  // Readings up to `newest` were taken. `newest_overdue` is the newest that only a backlog explains, or 0.
  void note_taken(Micros now, Micros newest, Micros newest_overdue);
  // The readings that are held have not been waiting on the inputs' account, so their wait starts again.
  void restart_waits(Micros now);

  // Rounds that ended before this time may be sealed.
  Micros sealable_before(Micros now);
  Micros overdue_before(Micros now) const { return now - lateness_; }

 private:
  struct Wait {
    Micros since = 0;
    Micros newest = 0;
  };

  Micros lateness_;
  Micros hold_until_ = 0;
  Micros backlog_reached_ = 0;
  std::deque<Wait> waits_;  // About one a second, for twice the lateness.
  Micros waited_enough_before_ = 0;
};

}  // namespace grove::gateway
