#include "protocol/source/backlog.h"

#include <stdexcept>

namespace grove {

Backlog::Backlog(std::span<const SourceSensor> sensors) : sensor_count_(sensors.size()) {
  std::size_t row_bits = 0;
  for (const SourceSensor& sensor : sensors) {
    if (fields_.empty() || fields_.back().steps != sensor.steps) fields_.push_back({0, sensor.steps});
    ++fields_.back().count;
    row_bits += bits_to_hold(sensor.steps);
  }
  row_bytes_ = whole_bytes(row_bits);
}

void Backlog::push(Round round, std::span<const std::uint64_t> steps) {
  if (steps.size() != sensor_count_) throw std::invalid_argument("a row needs one value for each sensor");
  // Adding 1 turns no_reading into 0, and the differences go negative only for a value that is too large.
  std::uint64_t any_negative = 0;
  const std::uint64_t* value = steps.data();
  for (const Field field : fields_) {
    for (const std::uint64_t* end = value + field.count; value < end; ++value) {
      any_negative |= (field.steps - *value) | (*value + 1);
    }
  }
  if (any_negative >> 63 != 0) throw std::invalid_argument("a value is outside its metric's range");

  BitWriter out(rows_.grow(row_bytes_).data());
  std::uint32_t position = 0;
  for (const Field field : fields_) {
    const unsigned bits = bits_to_hold(field.steps);
    for (const std::uint32_t end = position + field.count; position < end; ++position) {
      const bool skipped = steps[position] == no_reading;
      if (skipped) [[unlikely]]
        skips_.push({round, position});
      out.put(skipped ? 0 : steps[position], bits);
    }
  }
  out.finish();

  if (empty() || runs_.back().rounds.end != round) runs_.push({{round, round}, rows_pushed_});
  ++runs_.back().rounds.end;
  ++rows_pushed_;
}

void Backlog::drop_before(Round round) {
  while (!empty() && runs_.front().rounds.first < round) {
    Run& run = runs_.front();
    const Round dropped = std::min(round, run.rounds.end) - run.rounds.first;
    rows_.pop(dropped * row_bytes_);
    run.rounds.first += dropped;
    run.first_row += dropped;
    if (run.rounds.empty()) runs_.pop();
  }
  while (!skips_.empty() && skips_.front().round < round) skips_.pop();
}

const Backlog::Run* Backlog::run_ending_after(Round round) const {
  const auto runs = runs_.items();
  const auto run = std::ranges::upper_bound(runs, round, {}, [](const Run& each) { return each.rounds.end; });
  return run == runs.end() ? nullptr : &*run;
}

Round Backlog::next_row(Round round) const {
  const Run* run = run_ending_after(round);
  return run == nullptr ? no_round : std::max(round, run->rounds.first);
}

Round Backlog::longest_gap_in(RoundRange rounds) const {
  Round longest = 0;
  while (!rounds.empty()) {
    const Run* run = run_ending_after(rounds.first);
    longest = std::max(longest, std::min(next_row(rounds.first), rounds.end) - rounds.first);
    rounds.first = run == nullptr ? rounds.end : run->rounds.end;
  }
  return longest;
}

void Backlog::fill(Readings& readings, RoundRange rounds, std::size_t max_bytes) const {
  const Run& run = *run_ending_after(rounds.first);
  const Round count = std::min<Round>(
      {rounds.size(), run.rounds.end - rounds.first, max_bytes / row_bytes_ + 1, max_partial_rounds});
  const std::uint64_t row = run.first_row + (rounds.first - run.rounds.first) - runs_.front().first_row;
  readings.rounds = {rounds.first, rounds.first + count};
  readings.rows = rows_.items().subspan(row * row_bytes_, count * row_bytes_);

  readings.skips.clear();
  const auto skips = skips_.items();
  for (auto cell = std::ranges::lower_bound(skips, rounds.first, {}, &Cell::round);
       cell != skips.end() && cell->round < readings.rounds.end; ++cell) {
    const auto offset = static_cast<std::uint32_t>(cell->round - rounds.first);
    readings.skips.push_back({cell->position, offset, offset + 1});
  }
  normalize_skips(readings.skips);
}

}  // namespace grove
