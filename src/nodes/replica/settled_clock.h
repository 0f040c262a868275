#pragma once

#include <algorithm>
#include <cstdlib>

#include "base/units.h"

namespace grove {

// The time for what cannot be undone. It runs with the steady clock, and follows a leap of the wall clock
// only once that has lasted.
class SettledClock {
 public:
  static constexpr Micros drift = second;

  SettledClock(Micros unix_time, Micros now) { believe(unix_time, now); }

  Micros time(Micros now) const { return now + offset_; }

  // Returns the earlier of the two clocks.
  Micros follow(Micros unix_time, Micros now, Micros patience) {
    const Micros leap = unix_time - time(now);
    if (leap_ == 0 || std::abs(leap - leap_) > same_leap) {
      leap_ = leap;
      leap_since_ = now;
    }
    if (std::abs(leap) <= drift || now - leap_since_ >= patience) believe(unix_time, now);
    return std::min(unix_time, time(now));
  }

  Micros doubted_for(Micros now) const { return now - leap_since_; }

  void believe(Micros unix_time, Micros now) {
    offset_ = unix_time - now;
    leap_ = 0;
  }

 private:
  static constexpr Micros same_leap = 10 * second;

  Micros offset_ = 0;
  Micros leap_ = 0;
  Micros leap_since_ = 0;
};

}  // namespace grove
