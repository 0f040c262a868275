#pragma once

#include <algorithm>

#include "base/units.h"

namespace grove {

// A wait that doubles with each failure, and starts again from its shortest after a calm.
class Backoff {
 public:
  Backoff(Micros shortest, Micros longest, Micros calm)
      : shortest_(shortest), longest_(longest), calm_(calm) {}

  // Up to a quarter is added, by the clock's low digits: those who failed together then return apart, and a
  // simulation still repeats exactly.
  void on_failure(Micros now) {
    wait_ = std::clamp(now - until_ > calm_ ? 0 : 2 * wait_, shortest_, longest_);
    until_ = now + wait_ + wait_ * (now % jitter_steps) / (4 * jitter_steps);
  }
  Micros until() const { return until_; }
  Micros wait() const { return wait_; }

 private:
  static constexpr Micros jitter_steps = 97;

  Micros shortest_;
  Micros longest_;
  Micros calm_;
  Micros wait_ = 0;
  Micros until_ = 0;
};

}  // namespace grove
