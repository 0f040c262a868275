#pragma once

#include <algorithm>

#include "base/units.h"

namespace grove::gateway {

// How far one sensor's repeats stay behind the clock. It only saves amendments: the results are the same
// without it. So it is not stored, and is learned again after a restart.
class HoldDelay {
 public:
  // Loggers that flush once a minute still need no amendments.
  static constexpr Micros longest = 80 * second;

  // A report came this long after its time. It is a surprise if its round had been given a repeat.
  void note(Micros lateness, bool is_surprise, Micros now) {
    if (lateness >= delay(now) / 2 && delay(now) > 0) kept_until_ = now + patience(delay_);
    if (!is_surprise) return;
    // What comes within a second is one delivery, and one late delivery is no habit.
    if (now - surprised_at_ > second) {
      former_lateness_ = now - surprised_at_ <= patience(last_lateness_) ? last_lateness_ : 0;
      last_lateness_ = 0;
      surprised_at_ = now;
    }
    last_lateness_ = std::max(last_lateness_, lateness);
    const Micros usual = std::min(longest, std::min(former_lateness_, last_lateness_) * 5 / 4);
    if (usual <= delay(now)) return;
    delay_ = usual;
    kept_until_ = now + patience(delay_);
  }

  Micros delay(Micros now) const { return now < kept_until_ ? delay_ : 0; }

 private:
  static Micros patience(Micros lateness) { return 10 * second + 3 * std::min(lateness, longest); }

  Micros delay_ = 0;
  Micros kept_until_ = 0;
  Micros surprised_at_ = -longest;
  Micros last_lateness_ = 0;  // The most in the last surprising delivery, and in the one before.
  Micros former_lateness_ = 0;
};

}  // namespace grove::gateway
