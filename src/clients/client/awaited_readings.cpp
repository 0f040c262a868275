#include "clients/client/awaited_readings.h"

#include <algorithm>

#include "base/assert.h"
#include "model/moments/source_sensor.h"

namespace grove {

AwaitedReadings::AwaitedReadings(std::vector<std::size_t> places)
    : places_(std::move(places)), words_per_row_((places_.size() + 63) / 64) {}

void AwaitedReadings::push(Row row) {
  GROVE_ASSERT(rows_.empty() || rows_.back().round < row.round);
  rows_.push(row);
  absent_.grow(words_per_row_);
}

void AwaitedReadings::add(Round round, std::span<const std::uint64_t> steps) {
  GROVE_ASSERT(steps.size() == places_.size());
  const auto skips = static_cast<std::size_t>(std::ranges::count(steps, no_reading));
  if (skips == steps.size()) return;
  spell_out_full_rounds();
  const std::size_t start = absent_.size();
  push({round, steps.size() - skips});
  for (std::size_t sensor = 0; sensor < steps.size(); ++sensor) {
    absent_[start + sensor / 64] |= std::uint64_t{steps[sensor] == no_reading} << (sensor % 64);
  }
}

void AwaitedReadings::spell_out_full_rounds() {
  for (; !full_.empty(); ++full_.first) push({full_.first, places_.size()});
}

std::span<const std::size_t> AwaitedReadings::take(std::size_t row, std::size_t first_sensor,
                                                   std::size_t end_sensor) {
  if (rows_[row].awaited == places_.size()) return places().subspan(first_sensor, end_sensor - first_sensor);
  taken_.clear();
  for (std::size_t sensor = first_sensor; sensor < end_sensor; ++sensor) {
    if ((absent_[row * words_per_row_ + sensor / 64] >> (sensor % 64) & 1) == 0)
      taken_.push_back(places_[sensor]);
  }
  return taken_;
}

void AwaitedReadings::answer(RoundRange rounds, std::size_t first_sensor, std::size_t end_sensor,
                             const Visit& visit) {
  const bool answers_whole_rounds =
      end_sensor - first_sensor == places_.size() && rounds.first <= full_.first;
  if (!answers_whole_rounds) spell_out_full_rounds();
  const std::span<const Row> rows = rows_.items();
  auto row =
      static_cast<std::size_t>(std::ranges::lower_bound(rows, rounds.first, {}, &Row::round) - rows.begin());
  for (; row < rows.size() && rows[row].round < rounds.end; ++row) {
    if (rows[row].awaited == 0) continue;
    const std::span<const std::size_t> answered = take(row, first_sensor, end_sensor);
    rows_[row].awaited -= answered.size();
    if (rows[row].awaited > 0) {
      for (std::size_t sensor = first_sensor; sensor < end_sensor; ++sensor)
        absent_[row * words_per_row_ + sensor / 64] |= std::uint64_t{1} << (sensor % 64);
    }
    if (!answered.empty()) visit(rows[row].round, answered);
  }
  while (full_.first < std::min(full_.end, rounds.end)) visit(full_.first++, places_);
  while (!rows_.empty() && rows_.front().awaited == 0) {
    rows_.pop();
    absent_.pop(words_per_row_);
  }
}

}  // namespace grove
