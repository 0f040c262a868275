#include "protocol/ledger/frontiers.h"

#include <algorithm>

#include "base/assert.h"

namespace grove {
namespace {

struct StoredFrontiers {
  std::vector<Round> frontier;
  std::vector<std::uint64_t> incarnation;
  std::vector<std::uint8_t> expected;
  Round final_below = 0;
  Round taken_end = 0;

  GROVE_FIELDS(frontier, incarnation, expected, final_below, taken_end)
};

}  // namespace

Frontiers::Check Frontiers::check(const Partial& partial) const {
  const SensorSet& sensors = partial.cover->sensors;
  if (sensors.end_id() > size()) return {};
  const Round first_round = partial.rounds.first;
  Check result{Fit::early, sensors.ranges().front().first};
  if (frontier(result.behind) == first_round && cohorts_.move_as_one(partial.cover)) return {Fit::fits};

  // With several trees most partials come early, and the start of a range usually shows it.
  for (const SensorRange& range : sensors.ranges()) {
    if (frontier(range.first) < first_round && leased(range.first)) return {Fit::early, range.first};
  }
  const bool fenced = has_fenced(*partial.cover);
  if (fenced) return {};

  bool overlaps = false;
  cohorts_.for_each_run(sensors, [&](SensorId sensor, Round round) {
    overlaps |= round > first_round;
    if (round < frontier(result.behind)) result.behind = sensor;
  });
  if (frontier(result.behind) == first_round) result.fit = Fit::fits;
  if (overlaps) result.fit = Fit::conflicts;
  return result;
}

// Branch-free, so that it vectorizes. Taking 1 from an incarnation of 0 sets the top bit.
bool Frontiers::has_fenced(const Cover& cover) const {
  std::uint64_t incarnation_sum = 0;
  std::uint64_t any_unleased = 0;
  for (const SensorRange& range : cover.sensors.ranges()) {
    for (std::size_t sensor = range.first; sensor < range.end; ++sensor) {
      incarnation_sum += incarnation_[sensor];
      any_unleased |= incarnation_[sensor] - 1;
    }
  }
  return any_unleased >> 63 != 0 || incarnation_sum != cover.incarnation_sum;
}

void Frontiers::take(const Partial& partial) {
  cohorts_.move(partial.cover, partial.rounds.end);
  note_taken(partial.rounds);
}

void Frontiers::grow(std::size_t sensor_count, Round first_round) {
  while (size() < sensor_count) cohorts_.add(first_round, true);
  incarnation_.resize(sensor_count, 0);
}

void Frontiers::set_incarnation(SensorId sensor, std::uint64_t incarnation) {
  incarnation_[sensor] = incarnation;
  cohorts_.touch(sensor);
}

void Frontiers::raise(SensorId sensor, Round round) {
  if (round > frontier(sensor)) cohorts_.move(sensor, round);
}

Round Frontiers::spoken_below() const {
  const Round lowest = cohorts_.spread().lowest_expected;
  return std::max(final_below_, lowest == no_round ? taken_end_ : lowest);
}

void Frontiers::save(ByteWriter& out) const {
  StoredFrontiers stored{.incarnation = incarnation_, .final_below = final_below_, .taken_end = taken_end_};
  for (SensorId sensor = 0; sensor < size(); ++sensor) {
    stored.frontier.push_back(frontier(sensor));
    stored.expected.push_back(expected(sensor) ? 1 : 0);
  }
  encode(out, stored);
}

void Frontiers::load(ByteReader& in) {
  GROVE_ASSERT(size() == 0);
  auto stored = decoded<StoredFrontiers>(in);
  const std::size_t sensor_count = stored.frontier.size();
  require_format(stored.incarnation.size() == sensor_count && stored.expected.size() == sensor_count,
                 "a checkpoint's tables of sensors differ in length");
  for (SensorId sensor = 0; sensor < sensor_count; ++sensor) {
    require_format(stored.incarnation[sensor] == 0 || stored.expected[sensor] != 0,
                   "a checkpoint has a leased sensor that is not expected");
    cohorts_.add(stored.frontier[sensor], stored.expected[sensor] != 0);
  }
  incarnation_ = std::move(stored.incarnation);
  final_below_ = stored.final_below;
  taken_end_ = stored.taken_end;
}

}  // namespace grove
