#pragma once

#include <algorithm>
#include <limits>
#include <utility>

#include "base/fifo.h"
#include "protocol/tuning.h"

namespace grove {

// When rounds became ready to be sent.
class ReadyTimes {
 public:
  void on_ready(Round end, Micros now) {
    if (times_.empty() || times_.back().end < end) times_.push({end, now});
  }
  // How long the oldest round that has not gone has been ready. Earlier ones are forgotten.
  Micros wait_of(Round oldest, Micros now) {
    while (!times_.empty() && times_.front().end <= oldest) times_.pop();
    return times_.empty() ? 0 : now - times_.front().time;
  }

 private:
  struct Ready {
    Round end = 0;
    Micros time = 0;
  };
  Fifo<Ready> times_;
};

// The least that a link has lately kept rounds waiting. A burst has drained by then, so what remains shows
// that the link is full.
class StandingQueue {
 public:
  // After each write, with the wait of what is left.
  void observe(Micros wait, Micros now) {
    if (now >= half_ends_) {
      earlier_ = std::exchange(latest_, wait);
      half_ends_ = now + standing_time / 2;
    }
    latest_ = std::min(latest_, wait);
  }
  Micros time() const { return std::min(earlier_, latest_); }

 private:
  Micros earlier_ = 0;
  Micros latest_ = 0;
  Micros half_ends_ = 0;
};

// For a field of Strain.
inline std::uint16_t add_ms(std::uint64_t ms, Micros more) {
  return static_cast<std::uint16_t>(std::min<std::uint64_t>(
      ms + static_cast<std::uint64_t>(more / millisecond), std::numeric_limits<std::uint16_t>::max()));
}

}  // namespace grove
