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

std::optional<Micros> RepeatedHours::resolve(std::size_t sensor, const TimeParser::Time& time) {
  GROVE_ASSERT(sensor < sensors_.size());
  SensorRows& rows = sensors_[sensor];
  if (std::exchange(last_sensor_, sensor) != sensor && rows.last) interleaved_ = true;
  if (rows.last) count_step(*rows.last, time);
  if (time.repeats_after == 0 && rows.passage.rows > 0) leave_hour(rows);
  const bool again = rows.last && rows.last->unix_time == time.unix_time;
  if (rows.last && !again) rows.last_step = std::abs(time.unix_time - rows.last->unix_time);
  rows.last = time;
  if (time.repeats_after == 0) {
    rows.has_other_times = has_other_times_ = true;
    of_all_ = {};
    return time.unix_time;
  }
  met_ = true;
  const bool descending = whole_ ? whole_->descending() : steps_.backwards > steps_.forwards;
  const Micros along = descending ? -time.unix_time : time.unix_time;
  Passage& passage = rows.passage;
  ++passage.rows;
  passage.times += again ? 0 : 1;
  passage.last_run = again ? passage.last_run + 1 : 1;
  passage.longest_run = std::max(passage.longest_run, passage.last_run);
  const bool own_rows_wrapped = passage.progress.advance(along, 0);
  // The other sensors tell for one that missed the hour's first showing.
  const bool all_rows_wrapped = of_all_.advance(along, max_disorder) && interleaved_;
  const bool stepped_back = own_rows_wrapped || all_rows_wrapped;
  passage.stepped_back |= stepped_back;
  if (stepped_back) last_wrapped_ = time.unix_time;
  if (again && sensor + 1 < sensors_.size()) last_paired_ = time.unix_time;

  const Sign sign = expected_sign(rows);
  const bool second_showing = stepped_back || (again && sign == Sign::pairs) ||
                              (rows.starts_in_second_showing && !rows.has_other_times);
  rows.last_resolved = time.unix_time + (second_showing == descending ? 0 : time.repeats_after);
  return sign == Sign::unclear ? std::nullopt : std::optional(rows.last_resolved);
}

bool RepeatedHours::is_as_before(std::size_t sensor, const TimeParser::Time& time,
                                 std::size_t hash_of_values) {
  SensorRows& rows = sensors_[sensor];
  return std::exchange(rows.hash_of_last_values, hash_of_values) == hash_of_values && rows.last &&
         rows.last->unix_time == time.unix_time;
}

void RepeatedHours::leave_hour(SensorRows& rows) {
  if (shows_hour_once(rows)) {
    lone_showing_ = rows.last_resolved;
    rows.starts_in_second_showing |= !rows.has_other_times;
  }
  rows.signs.push_back(sign_of(rows));
  rows.passage = {};
}

RepeatedHours::Sign RepeatedHours::sign_of(const SensorRows& rows) const {
  const Passage& passage = rows.passage;
  if (passage.stepped_back) return Sign::step_back;
  if (passage.longest_run > 1)
    return passage.longest_run == 2 && passage.rows == 2 * passage.times ? Sign::pairs : Sign::unclear;
  // Among pairs, a row's place does not say which of its two is missing.
  return others_did(last_paired_, rows) && !others_did(last_wrapped_, rows) ? Sign::unclear : Sign::lone;
}

std::vector<RepeatedHours::Sign> RepeatedHours::all_signs_of(const SensorRows& rows) const {
  std::vector<Sign> signs = rows.signs;
  if (rows.passage.rows > 0) signs.push_back(sign_of(rows));
  return signs;
}

RepeatedHours::Sign RepeatedHours::expected_sign(const SensorRows& rows) {
  if (rows.signs.size() < rows.expected.size()) return rows.expected[rows.signs.size()];
  // With no sight of later rows, only a sensor that reports about once an hour is believed to make a pair.
  const Passage& passage = rows.passage;
  if (passage.stepped_back) return Sign::step_back;
  if (passage.last_run == 1) return Sign::lone;
  const bool is_hourly = rows.last_step > rows.last->repeats_after * 3 / 4;
  return is_hourly && passage.rows == 2 ? Sign::pairs : Sign::unclear;
}

bool RepeatedHours::shows_hour_once(const SensorRows& rows) const {
  return rows.passage.rows > 0 && sign_of(rows) == Sign::lone && !others_did(last_wrapped_, rows);
}

bool RepeatedHours::others_did(std::optional<Micros> when, const SensorRows& rows) const {
  return interleaved_ && when && std::abs(*when - rows.last_resolved) < day;
}

std::optional<Micros> RepeatedHours::lone_showing(bool rows_have_ended) const {
  if (lone_showing_ || !rows_have_ended) return lone_showing_;
  const auto lone = std::ranges::find_if(sensors_, [&](const auto& rows) { return shows_hour_once(rows); });
  return lone == sensors_.end() ? std::nullopt : std::optional(lone->last_resolved);
}

void RepeatedHours::rewind() {
  const RepeatedHours read = std::exchange(*this, RepeatedHours(sensors_.size()));
  whole_ = read.steps_;
  for (std::size_t sensor = 0; sensor < sensors_.size(); ++sensor) {
    sensors_[sensor].starts_in_second_showing = read.sensors_[sensor].starts_in_second_showing;
    sensors_[sensor].expected = read.all_signs_of(read.sensors_[sensor]);
  }
}

bool RepeatedHours::has_second_thoughts() const {
  return std::ranges::any_of(sensors_, [&](const auto& rows) { return all_signs_of(rows) != rows.expected; });
}

}  // namespace grove::send
