#include "ledger/frontiers.h"

#include <algorithm>

namespace grove {

Frontiers::Check Frontiers::check(const Partial& partial) const {
  const SensorSet& sensors = partial.cover->sensors;
  if (sensors.end_id() > size()) return {};
  const Round first_round = partial.rounds.first;

  // With several trees most partials come early, and the start of a range usually shows it.
  for (const SensorRange& range : sensors.ranges()) {
    if (frontier_[range.first] < first_round && leased(range.first)) return {Fit::early, range.first};
  }

  // Branch-free, so that it vectorizes. Taking 1 from an incarnation of 0 sets the top bit.
  std::uint64_t incarnation_sum = 0;
  std::uint64_t any_unleased = 0;
  Round any_elsewhere = 0;
  for (const SensorRange& range : sensors.ranges()) {
    for (std::size_t sensor = range.first; sensor < range.end; ++sensor) {
      incarnation_sum += incarnation_[sensor];
      any_unleased |= incarnation_[sensor] - 1;
      any_elsewhere |= frontier_[sensor] ^ first_round;
    }
  }
  const bool fenced = any_unleased >> 63 != 0 || incarnation_sum != partial.cover->incarnation_sum;
  if (fenced) return {};
  if (any_elsewhere == 0) return {Fit::fits};

  Check result{Fit::early, sensors.ranges().front().first};
  bool overlaps = false;
  sensors.for_each([&](SensorId sensor) {
    overlaps |= frontier_[sensor] > first_round;
    if (frontier_[sensor] < frontier_[result.behind]) result.behind = sensor;
  });
  if (overlaps) result.fit = Fit::conflicts;
  return result;
}

void Frontiers::take(const Partial& partial) {
  for (const SensorRange& range : partial.cover->sensors.ranges()) {
    std::fill(frontier_.begin() + range.first, frontier_.begin() + range.end, partial.rounds.end);
  }
  taken_end_ = std::max(taken_end_, partial.rounds.end);
}

void Frontiers::grow(std::size_t sensor_count, Round first_round) {
  frontier_.resize(sensor_count, first_round);
  incarnation_.resize(sensor_count, 0);
  expected_.resize(sensor_count, 1);
}

void Frontiers::finalize() {
  if (last_lowest_ < size() && expected(last_lowest_) && frontier_[last_lowest_] <= final_below_) return;
  Round lowest = no_round;
  for (SensorId sensor = 0; sensor < size(); ++sensor) {
    if (frontier_[sensor] < lowest && expected(sensor)) {
      lowest = frontier_[sensor];
      last_lowest_ = sensor;
    }
  }
  final_below_ = std::max(final_below_, lowest == no_round ? taken_end_ : lowest);
}

}  // namespace grove
