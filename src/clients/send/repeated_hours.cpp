#include "clients/send/repeated_hours.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/assert.h"

namespace grove::send {
namespace {

constexpr Micros day = 86'400 * second;

}  // namespace

void RepeatedHours::measure_disorder(const TimeParser::Time& time) {
  if (last_row_) {
    const Micros back = last_row_->unix_time - (time.unix_time + time.repeats_after);
    const Micros forth = time.unix_time - (last_row_->unix_time + last_row_->repeats_after);
    steps_.longest_back = std::max(steps_.longest_back, back);
    steps_.longest_forth = std::max(steps_.longest_forth, forth);
  }
  last_row_ = time;
}

bool RepeatedHours::descending() const {
  return whole_ ? whole_->descending() : steps_.backwards > steps_.forwards;
}

Micros RepeatedHours::disorder() const {
  const Steps& steps = whole_ ? *whole_ : steps_;
  return descending() ? steps.longest_forth : steps.longest_back;
}

bool RepeatedHours::rows_are_batched() const { return disorder() > max_disorder; }

Micros RepeatedHours::behind_others(Micros time) const {
  return !furthest_ ? 0 : descending() ? time - *furthest_ : *furthest_ - time;
}

void RepeatedHours::reach(Micros time, bool is_past_first_showing) {
  if (behind_others(time) > 0) return;
  furthest_ = time;
  furthest_is_past_first_showing_ = is_past_first_showing;
}

// The other sensors tell for one that missed the hour's first showing, if the rows are in order of time.
bool RepeatedHours::others_have_passed(Micros first_showing) const {
  const Micros leeway =
      furthest_is_past_first_showing_ ? std::min(2 * disorder(), max_disorder) : max_disorder;
  return interleaved_ && !rows_are_batched() && behind_others(first_showing) > leeway;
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
  measure_disorder(time);
  if (time.repeats_after == 0 && rows.passage.rows > 0) leave_hour(rows);
  const bool again = rows.last && rows.last->unix_time == time.unix_time;
  if (rows.last && !again) rows.last_step = std::abs(time.unix_time - rows.last->unix_time);
  const bool steps_back =
      rows.passage.rows > 0 && !again && (time.unix_time > rows.last->unix_time) == descending();
  rows.last = time;
  if (time.repeats_after == 0) {
    has_other_times_ = true;
    reach(time.unix_time, true);
    return time.unix_time;
  }
  met_ = true;
  const auto showing = [&](bool is_second) {
    return time.unix_time + (is_second == descending() ? 0 : time.repeats_after);
  };
  Passage& passage = rows.passage;
  ++passage.rows;
  passage.times += again ? 0 : 1;
  passage.last_run = again ? passage.last_run + 1 : 1;
  passage.longest_run = std::max(passage.longest_run, passage.last_run);
  passage.steps_back += steps_back ? 1 : 0;
  // A sensor whose own rows step back needs no others.
  if (foreseen_sign(rows) != Sign::step_back && others_have_passed(showing(false)))
    passage.follows_others = true;
  const bool stepped_back = passage.steps_back > 0 || passage.follows_others;
  // One row that is a little out of order must not move the other sensors.
  const bool has_passed = stepped_back && behind_others(showing(false)) > max_disorder;
  reach(showing(has_passed), has_passed);
  if (stepped_back) last_wrapped_ = time.unix_time;

  const Sign sign = expected_sign(rows);
  const bool second_showing = stepped_back || (again && sign == Sign::pairs);
  rows.last_resolved = showing(second_showing);
  return sign == Sign::unclear ? std::nullopt : std::optional(rows.last_resolved);
}

bool RepeatedHours::has_passed_first_showing(std::size_t sensor, const TimeParser::Time& time) const {
  const SensorRows& rows = sensors_[sensor];
  const Passage& passage = rows.passage;
  return passage.steps_back > 0 || (passage.rows > 0 && time.unix_time <= rows.last->unix_time) ||
         others_have_passed(time.unix_time);
}

void RepeatedHours::leave_hour(SensorRows& rows) {
  rows.signs.push_back(sign_of(rows));
  rows.passage = {};
}

RepeatedHours::Sign RepeatedHours::sign_of(const SensorRows& rows) const {
  const Passage& passage = rows.passage;
  if (passage.steps_back > 0) return passage.steps_back == 1 ? Sign::step_back : Sign::unclear;
  if (passage.follows_others) return Sign::others;
  if (passage.longest_run > 1)
    return passage.longest_run == 2 && passage.rows == 2 * passage.times ? Sign::pairs : Sign::unclear;
  // Nothing else says which showing its rows lack.
  return others_stepped_back(rows) && !rows_are_batched() ? Sign::lone : Sign::unclear;
}

std::vector<RepeatedHours::Sign> RepeatedHours::all_signs_of(const SensorRows& rows) const {
  std::vector<Sign> signs = rows.signs;
  if (rows.passage.rows > 0) signs.push_back(sign_of(rows));
  return signs;
}

std::optional<RepeatedHours::Sign> RepeatedHours::foreseen_sign(const SensorRows& rows) {
  return rows.signs.size() < rows.expected.size() ? std::optional(rows.expected[rows.signs.size()])
                                                  : std::nullopt;
}

RepeatedHours::Sign RepeatedHours::expected_sign(const SensorRows& rows) const {
  if (const std::optional<Sign> sign = foreseen_sign(rows)) return *sign;
  // With no sight of later rows, only a sensor that reports about once an hour is believed to make a pair.
  const Passage& passage = rows.passage;
  if (passage.steps_back > 0 || passage.follows_others) return sign_of(rows);
  if (interleaved_ && rows_are_batched() && last_wrapped_ &&
      std::abs(*last_wrapped_ - rows.last->unix_time) < day)
    return Sign::unclear;
  if (passage.last_run == 1) return Sign::lone;
  const bool is_hourly = rows.last_step > rows.last->repeats_after * 3 / 4;
  return is_hourly && passage.rows == 2 ? Sign::pairs : Sign::unclear;
}

bool RepeatedHours::others_stepped_back(const SensorRows& rows) const {
  return interleaved_ && last_wrapped_ && std::abs(*last_wrapped_ - rows.last_resolved) < day;
}

void RepeatedHours::rewind() { foresee(std::exchange(*this, RepeatedHours(sensors_.size()))); }

void RepeatedHours::foresee(const RepeatedHours& ahead) {
  whole_ = ahead.steps_;
  interleaved_ = ahead.interleaved_;
  for (std::size_t sensor = 0; sensor < sensors_.size(); ++sensor)
    sensors_[sensor].expected = ahead.all_signs_of(ahead.sensors_[sensor]);
}

bool RepeatedHours::has_second_thoughts() const {
  return std::ranges::any_of(sensors_, [&](const auto& rows) { return all_signs_of(rows) != rows.expected; });
}

}  // namespace grove::send
