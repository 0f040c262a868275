#pragma once

#include <algorithm>

#include "protocol/ledger/frontiers.h"

namespace grove {

// The sensors whose last source said that it is a replay, and how far they have come. On a campus that goes
// by the clock, only these take rounds ahead of it.
class Replays {
 public:
  // The end of the last round that one of them has passed, or 0.
  Round end() const { return end_; }
  bool fits(std::size_t sensor_count) const { return ids_.end() <= sensor_count; }

  // Call it after each request that a source has been granted.
  void hear(const SensorSet& sensors, bool is_replay, const Frontiers& frontiers) {
    if (is_replay) {
      for (const auto [first, end] : sensors.ranges()) ids_.add({first, end});
      end_ = std::max(end_, frontiers.frontier(sensors.ranges().front().first));
    } else if (has_any(sensors)) {
      for (const auto [first, end] : sensors.ranges()) ids_.remove({first, end});
      end_ = furthest(frontiers);
    }
  }
  void on_taken(const SensorSet& sensors, RoundRange rounds) {
    if (rounds.end > end_ && has_any(sensors)) end_ = rounds.end;
  }

  GROVE_FIELDS(ids_, end_)

 private:
  bool has_any(const SensorSet& sensors) const {
    const auto overlaps = [&](SensorRange range) { return ids_.overlaps({range.first, range.end}); };
    return !ids_.empty() && std::ranges::any_of(sensors.ranges(), overlaps);
  }
  Round furthest(const Frontiers& frontiers) const {
    Round round = 0;
    for (const RoundRange ids : ids_.ranges()) {
      for (auto id = static_cast<SensorId>(ids.first); id < ids.end && round < end_; ++id)
        round = std::max(round, frontiers.frontier(id));
    }
    return std::min(round, end_);
  }

  RoundSet ids_;
  Round end_ = 0;
};

}  // namespace grove
