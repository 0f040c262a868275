#include "protocol/relay/sensor_sampler.h"

#include <numeric>
#include <ranges>

namespace grove {
namespace {

// Past one column in this many, one pass of vectors over the frame is cheaper than a walk down each.
constexpr std::size_t columns_per_walk = 16;

// By column: absent_cell if no row has a reading.
const Cell* any_in_columns(const Readings& readings, std::size_t columns) {
  thread_local std::vector<Cell> any;
  any.assign(columns, absent_cell);
  const Cell* row = readings.rows.data();
  for (Round left = readings.rounds.size(); left > 0; --left, row += columns)
    std::transform(any.begin(), any.end(), row, any.begin(), std::ranges::max);
  return any.data();
}

}  // namespace

SensorSampler::SensorSampler(const SensorSet& sensors, const Grant& grant) {
  sensors.for_each([&](SensorId id) { places_.push_back({id}); });
  auto place = places_.begin();
  for (const LeaseRun& run : grant.runs) {
    for (std::uint32_t left = run.count; left > 0; --left, ++place) {
      *place = {place->sensor, static_cast<std::uint32_t>(columns_), run.steps, run.start};
      columns_ += RowLayout::columns_for(run.steps);
    }
  }
}

void SensorSampler::begin_period_if_due(Micros now) {
  if (now < next_period_) return;
  next_period_ = now + period;
  wanted_.resize(places_.size());
  std::iota(wanted_.begin(), wanted_.end(), 0);
  for (Place& place : places_) place.is_wanted = true;
}

void SensorSampler::keep(Place& place, Round round, std::uint64_t value) {
  if (!place.is_wanted || round < place.unsampled_from || value > place.steps) return;
  found_.push_back({place.sensor, round, value});
  place.unsampled_from = round + 1;
  place.is_wanted = false;
}

void SensorSampler::look_at(const Readings& readings, Round shift, Micros now) {
  begin_period_if_due(now);
  if (wanted_.empty() || !readings.has_rows) return;
  const Cell* any =
      wanted_.size() * columns_per_walk > columns_ ? any_in_columns(readings, columns_) : nullptr;
  for (const std::uint32_t position : wanted_) {
    Place& place = places_[position];
    if (any != nullptr && any[place.column] == absent_cell) continue;
    const Round first = std::max(readings.rounds.first, place.unsampled_from + shift);
    for (Round end = readings.rounds.end; end > first; --end) {
      const Cell* cells = readings.rows.data() + (end - 1 - readings.rounds.first) * columns_ + place.column;
      if (*cells == absent_cell) continue;
      keep(place, end - 1 - shift, join_cells({cells, RowLayout::columns_for(place.steps)}));
      break;
    }
  }
  std::erase_if(wanted_, [&](std::uint32_t position) { return !places_[position].is_wanted; });
}

void SensorSampler::look_at(std::span<const LateReading> readings, Micros now) {
  begin_period_if_due(now);
  if (wanted_.empty()) return;
  for (const LateReading& reading : std::views::reverse(readings)) {
    if (reading.position < places_.size()) keep(places_[reading.position], reading.round, reading.steps);
  }
}

void SensorSampler::note(const Repeat& repeat) {
  const auto place = std::ranges::lower_bound(places_, repeat.sensor, {}, &Place::sensor);
  if (place == places_.end() || place->sensor != repeat.sensor || repeat.is_amendment()) return;
  newest_repeats_.resize(places_.size());
  Repeat& newest = newest_repeats_[place - places_.begin()];
  if (repeat.rounds.end <= newest.rounds.first) return;
  if (repeat.steps == no_reading) {
    newest.rounds.end = std::min(newest.rounds.end, repeat.rounds.first);
  } else if (repeat.steps == newest.steps && repeat.rounds.first == newest.rounds.end) {
    newest.rounds.end = repeat.rounds.end;
  } else {
    newest = repeat;
  }
}

void SensorSampler::look_at(std::span<const Repeat> repeats, Round repeated_below, Micros now) {
  for (const Repeat& repeat : repeats) note(repeat);
  if (newest_repeats_.empty()) return;
  begin_period_if_due(now);
  std::erase_if(wanted_, [&](std::uint32_t position) {
    const Repeat& newest = newest_repeats_[position];
    const Round end = std::min(newest.rounds.end, repeated_below);
    if (end > newest.rounds.first) keep(places_[position], end - 1, newest.steps);
    return !places_[position].is_wanted;
  });
}

}  // namespace grove
