#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/units.h"

// How a part that is slow is told from one that has a bad moment: docs/dev/slow-parts.md.
namespace grove {

// Four fifths of the recent samples were at least `low`, and four fifths at most `high`.
struct Delays {
  Micros low = 0;
  Micros high = 0;

  GROVE_FIELDS(low, high)
};

// A part is judged by its better moments and its peer by its worse ones, so noise makes neither look slow.
// One that has been found slow stays so until it is clearly well, or its peer is nearly as bad.
inline bool is_far_slower(Delays part, Delays peer, Micros harmless, bool was_slow) {
  constexpr Micros ratio_to_begin = 10;
  constexpr Micros ratio_to_stay = 3;
  return was_slow ? part.high > harmless && part.high / ratio_to_stay > peer.low
                  : part.low > harmless && part.low / ratio_to_begin > peer.high;
}

// The samples of the last ten seconds in which there was anything to measure.
class RecentDelays {
 public:
  static constexpr Micros sample_time = second;

  // `span` is how long the sample took to gather, if that was more than the usual time.
  void add(Micros delay, Micros span = sample_time) {
    samples_.push_back({delay, std::clamp(span, sample_time, window)});
    span_ += samples_.back().span;
    for (; samples_.size() > least_samples && span_ - samples_.front().span >= window; samples_.pop_front())
      span_ -= samples_.front().span;
  }

  // Nothing until there are a few samples. Until they fill the window they can vouch, but not accuse.
  std::optional<Delays> figure() const {
    if (samples_.size() < least_samples) return std::nullopt;
    std::vector<Micros> sorted(samples_.size());
    std::ranges::transform(samples_, sorted.begin(), &Sample::delay);
    std::ranges::sort(sorted);
    const std::size_t fifth = sorted.size() / 5;
    return Delays{span_ < window ? 0 : sorted[fifth], sorted[sorted.size() - 1 - fifth]};
  }

 private:
  static constexpr Micros window = 10 * second;
  // So one stall is never enough, however long it is.
  static constexpr std::size_t least_samples = 3;

  struct Sample {
    Micros delay = 0;
    Micros span = 0;
  };

  std::deque<Sample> samples_;
  Micros span_ = 0;
};

// Of all that have ended since the process started.
struct TimeSpent {
  std::uint64_t count = 0;
  Micros total = 0;

  void add(Micros time) { *this = {count + 1, total + time}; }
  GROVE_FIELDS(count, total)
};

// A sample is the mean time of a disk's syncs in about a second.
class SyncDelays {
 public:
  // Call it at least once a second. Returns whether there is a new sample.
  bool follow(TimeSpent syncs, Micros now) {
    if (syncs.count == sampled_.count || now < due_) return false;
    due_ = now + RecentDelays::sample_time;
    const Micros time = syncs.total - sampled_.total;
    delays_.add(time / static_cast<Micros>(syncs.count - sampled_.count), time);
    sampled_ = syncs;
    return true;
  }
  std::optional<Delays> figure() const { return delays_.figure(); }

 private:
  RecentDelays delays_;
  TimeSpent sampled_;
  Micros due_ = 0;
};

}  // namespace grove
