#pragma once

#include <cstdlib>

#include "base/units.h"

namespace grove::send {

// Whether a stream keeps pace with the clock, however far behind it is. A backlog does not.
class Pace {
 public:
  // For each row whose time is known.
  void add(Micros time, Micros now) {
    if (!is_near(time, now)) {
      lag_ = now - time;
      since_ = now;
    }
    is_steady_ = now - since_ >= 2 * slack;
  }
  // Whether a row of this time is due now.
  bool expects(Micros time, Micros now) const { return is_steady_ && is_near(time, now); }

 private:
  static constexpr Micros slack = 600 * second;

  bool is_near(Micros time, Micros now) const { return since_ != 0 && std::abs(now - time - lag_) <= slack; }

  Micros lag_ = 0;
  Micros since_ = 0;  // When the rows began to keep that lag.
  bool is_steady_ = false;
};

}  // namespace grove::send
