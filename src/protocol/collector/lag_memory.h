#pragma once

#include <algorithm>
#include <cmath>

#include "protocol/tuning.h"

namespace grove {

// The weight of a sample that spans this time, in a mean over `memory`.
inline double sample_weight(Micros span, Micros memory) {
  return 1 - std::exp(-static_cast<double>(span) / static_cast<double>(memory));
}

// The wait for processors that the campus goes by. Longer frames relieve them, and going back to short ones
// at once would undo that. So it rises quickly, and falls the more slowly the longer the machines have been
// busy.
class LagMemory {
 public:
  void observe(Micros lag, Micros span, Micros now) {
    if (now - busy_at_ > peak_memory) busy_since_ = now;
    if (lag >= busy_lag) busy_at_ = now;
    const Micros memory =
        lag > lag_ ? 2 * standing_time : std::clamp(now - busy_since_, second, longest_lag_memory);
    lag_ += std::llround(static_cast<double>(lag - lag_) * sample_weight(span, memory));
  }
  Micros lag() const { return lag_; }

 private:
  Micros lag_ = 0;
  Micros busy_at_ = 0;
  Micros busy_since_ = 0;
};

}  // namespace grove
