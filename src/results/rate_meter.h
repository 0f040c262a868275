#pragma once

#include <algorithm>
#include <deque>

#include "base/units.h"

namespace grove {

// Events a second over the recent past, from counts that come about once a second.
class RateMeter {
 public:
  static constexpr std::size_t max_samples = 1024;

  // `count` events happened since the last call. The rate is taken over about `span`.
  void add(Micros now, std::uint64_t count, Micros span) {
    total_ += count;
    if (count != 0 || samples_.empty() || now - samples_.back().time >= span)
      samples_.push_back({now, total_});
    while (samples_.size() > max_samples || (samples_.size() > 1 && now - samples_[1].time >= span)) {
      samples_.pop_front();
    }
    // Slow rounds are timed from one to the next, so the rate does not sag in between.
    const Micros until = std::max(samples_.back().time, now - span / 2);
    const Micros elapsed = until - samples_.front().time;
    per_s_ = elapsed > 0 ? static_cast<double>(total_ - samples_.front().total) * second / elapsed : 0;
  }
  double per_s() const { return per_s_; }

 private:
  struct Sample {
    Micros time = 0;
    std::uint64_t total = 0;
  };

  std::deque<Sample> samples_;
  std::uint64_t total_ = 0;
  double per_s_ = 0;
};

}  // namespace grove
