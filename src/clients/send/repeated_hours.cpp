#include "clients/send/repeated_hours.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/assert.h"

namespace grove::send {
namespace {

// Rows of different sensors may be this far out of order without the clocks having gone back.
constexpr Micros max_disorder = 600 * second;
constexpr Micros day = 86'400 * second;

}  // namespace

bool RepeatedHours::Progress::advance(Micros time, Micros tolerance) {
  wrapped = wrapped || (furthest && time < *furthest - tolerance);
  furthest = std::max(furthest.value_or(time), time);
  return wrapped;
}

void RepeatedHours::count_step(const TimeParser::Time& from, const TimeParser::Time& to) {
  if (from.unix_time == to.unix_time) return;
  const bool forwards = to.unix_time > from.unix_time;
  if (from.repeats_after != 0 && to.repeats_after != 0) {
    steps_.balance_within_hours += forwards ? 1 : -1;
  } else {
    ++(forwards ? steps_.forwards : steps_.backwards);
  }
}

Micros RepeatedHours::resolve(std::size_t sensor, const TimeParser::Time& time) {
  GROVE_ASSERT(sensor < sensors_.size());
  SensorRows& rows = sensors_[sensor];
  if (std::exchange(last_sensor_, sensor) != sensor && rows.last) interleaved_ = true;
  if (rows.last) count_step(*rows.last, time);
  if (time.repeats_after == 0 && shows_hour_once(rows)) {
    lone_showing_ = rows.last_resolved;
    rows.starts_in_second_showing |= !rows.has_other_times;
  }
  rows.last = time;
  if (time.repeats_after == 0) {
    rows.has_other_times = has_other_times_ = true;
    rows.has_wrapped = false;
    rows.progress = of_all_ = {};
    return time.unix_time;
  }
  met_ = true;
  const bool descending = whole_ ? whole_->descending() : steps_.backwards > steps_.forwards;
  const Micros along = descending ? -time.unix_time : time.unix_time;
  // Hourly rows, and rows that were sorted as text, give a time twice running.
  const bool again = rows.progress.furthest == along;
  const bool own_rows_wrapped = rows.progress.advance(along, 0);
  // The other sensors tell for one that missed the hour's first showing.
  const bool all_rows_wrapped = of_all_.advance(along, max_disorder) && interleaved_;
  const bool wrapped = again || own_rows_wrapped || all_rows_wrapped;
  rows.has_wrapped |= wrapped;
  if (wrapped) last_wrapped_ = time.unix_time;
  const bool second_showing = wrapped || (rows.starts_in_second_showing && !rows.has_other_times);
  return rows.last_resolved = time.unix_time + (second_showing == descending ? 0 : time.repeats_after);
}

bool RepeatedHours::shows_hour_once(const SensorRows& rows) const {
  if (!rows.progress.furthest || rows.has_wrapped) return false;
  const bool others_tell =
      interleaved_ && last_wrapped_ && std::abs(*last_wrapped_ - rows.last_resolved) < day;
  return !others_tell;
}

std::optional<Micros> RepeatedHours::lone_showing(bool rows_have_ended) const {
  if (lone_showing_ || !rows_have_ended) return lone_showing_;
  const auto lone = std::ranges::find_if(sensors_, [&](const auto& rows) { return shows_hour_once(rows); });
  return lone == sensors_.end() ? std::nullopt : std::optional(lone->last_resolved);
}

void RepeatedHours::rewind() {
  const RepeatedHours read = std::exchange(*this, RepeatedHours(sensors_.size()));
  whole_ = read.steps_;
  for (std::size_t sensor = 0; sensor < sensors_.size(); ++sensor)
    sensors_[sensor].starts_in_second_showing = read.sensors_[sensor].starts_in_second_showing;
}

}  // namespace grove::send
