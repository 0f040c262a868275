#include "upgrade/format_9/strays.h"

#include <algorithm>
#include <utility>

namespace grove::format_9 {
namespace {

// Each grant repeats them. Past this, the nearest two ranges count as one.
constexpr std::size_t max_ranges = 64;

void add_bounded(RoundSet& set, RoundRange rounds) {
  set.add(rounds);
  const std::span<const RoundRange> ranges = set.ranges();
  if (ranges.size() <= max_ranges) return;
  RoundRange narrowest{0, no_round};
  for (std::size_t index = 1; index < ranges.size(); ++index) {
    const RoundRange gap{ranges[index - 1].end, ranges[index].first};
    if (gap.size() <= narrowest.size()) narrowest = gap;
  }
  set.add(narrowest);
}

void add_within(RoundSet& set, const RoundSet& more, RoundRange within) {
  for (const RoundRange rounds : more.ranges())
    add_bounded(set, {std::max(rounds.first, within.first), std::min(rounds.end, within.end)});
}

}  // namespace

void Strays::note(RoundRange rounds, Round present) {
  rounds_.drop_before(present);
  add_bounded(rounds_, rounds);
}

void Strays::reopen(SensorId sensor, RoundRange rounds) { add_within(taken_[sensor], rounds_, rounds); }

void Strays::take(SensorId sensor, const RoundSet& rounds) {
  if (!rounds.empty()) add_within(taken_[sensor], rounds, {0, no_round});
}

void Strays::pass_on(SensorId former, SensorId sensor) {
  if (const auto found = taken_.find(former); found != taken_.end())
    add_within(taken_[sensor], found->second, {0, no_round});
}

RoundSet Strays::taken_for(SensorId sensor, Round first) const {
  const auto found = taken_.find(sensor);
  RoundSet rounds = found == taken_.end() ? RoundSet() : found->second;
  rounds.drop_before(first);
  return rounds;
}

RoundSet Strays::may_have_readings(SensorId sensor, RoundRange rounds) const {
  RoundSet found = taken_for(sensor, rounds.first);
  add_within(found, rounds_, rounds);
  return found;
}

void Strays::forget_below(Round final_below) {
  std::erase_if(taken_, [&](const auto& item) { return item.second.end() <= final_below; });
  std::erase_if(doubted_leaps_, [&](const auto& item) { return item.second <= final_below; });
}

void Strays::doubt_leap(const SensorSet& sensors, Round to) {
  sensors.for_each([&](SensorId id) { doubted_leaps_[id] = to; });
}

void Strays::forget_leaps(const SensorSet& sensors) {
  for (const SensorRange range : sensors.ranges())
    doubted_leaps_.erase(doubted_leaps_.lower_bound(range.first), doubted_leaps_.lower_bound(range.end));
}

}  // namespace grove::format_9
