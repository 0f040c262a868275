#pragma once

#include <algorithm>

#include "base/units.h"

namespace grove {

// How long to wait for a peer before taking it for failed. A repair costs processor time, so on a busy
// machine one false failure would cause the next, for ever. Delays that were survived therefore raise it.
class Patience {
 public:
  // The peer was heard this much later than it would have been with nothing else to do.
  void on_delay(Micros delay, Micros now) {
    // A longer one that outlasts our patience was a failure, and says nothing about the next answer.
    if (delay > wait(longest_hiccup, now) || delay < slowest(now)) return;
    slowest_ = delay;
    slowest_at_ = now;
  }

  Micros wait(Micros usual, Micros now) const {
    return std::max(usual, std::min(margin * slowest(now), most));
  }

 private:
  static constexpr Micros margin = 4;
  static constexpr Micros longest_hiccup = 800 * millisecond;
  static constexpr Micros most = 3 * second;
  static constexpr Micros half_life = 10 * second;

  Micros slowest(Micros now) const {
    return slowest_ >> std::min<Micros>((now - slowest_at_) / half_life, 63);
  }

  Micros slowest_ = 0;
  Micros slowest_at_ = 0;
};

}  // namespace grove
