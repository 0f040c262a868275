#include "protocol/relay/edge_adder.h"

#include <algorithm>
#include <array>

namespace grove {
namespace {

// Up to here a batch's squares fit in 64 bits, and its values in 32.
constexpr unsigned max_narrow_bits = 28;
constexpr std::uint32_t batch_size = 128;

// Unpacking and adding are separate loops, so that the compiler vectorizes the second.
void add_narrow(BitReader in, std::uint32_t count, unsigned bits, std::uint64_t steps, Sums& sums) {
  std::array<std::uint32_t, batch_size> values;
  for (std::uint32_t size = 0; count > 0; count -= size) {
    size = std::min(count, batch_size);
    for (std::uint32_t index = 0; index < size; ++index)
      values[index] = static_cast<std::uint32_t>(in.get(bits));
    std::uint64_t sum = 0;
    std::uint64_t sum_squares = 0;
    std::uint32_t any_negative = 0;
    for (std::uint32_t index = 0; index < size; ++index) {
      sum += values[index];
      sum_squares += std::uint64_t{values[index]} * values[index];
      any_negative |= static_cast<std::uint32_t>(steps) - values[index];
    }
    require_format(any_negative >> 31 == 0, "a reading is out of range");
    sums.sum += sum;
    sums.sum_squares += sum_squares;
  }
}

void add_wide(BitReader in, std::uint32_t count, unsigned bits, std::uint64_t steps, Sums& sums) {
  for (; count > 0; --count) {
    const std::uint64_t value = in.get(bits);
    require_format(value <= steps, "a reading is out of range");
    sums.sum += value;
    sums.sum_squares += Uint128{value} * value;
  }
}

}  // namespace

EdgeAdder::EdgeAdder(const SensorSet& sensors, const Grant& grant) : incarnation_(grant.incarnation) {
  sensors.for_each([&](SensorId id) { ids_.push_back(id); });
  std::uint64_t position = 0;
  std::size_t bit = 0;
  for (const LeaseRun& lease : grant.runs) {
    require_format(lease.count > 0 && lease.steps <= max_steps, "a grant has an impossible run");
    runs_.push_back({lease, static_cast<std::uint32_t>(position), bit, bits_to_hold(lease.steps)});
    position += lease.count;
    bit += std::size_t{lease.count} * runs_.back().bits;
  }
  const auto has_started = [&](const LeaseRun& lease) { return lease.start <= grant.frontier; };
  require_format(position == ids_.size() && std::ranges::any_of(grant.runs, has_started),
                 "a grant for other sensors");
  row_bytes_ = whole_bytes(bit);
}

const EdgeAdder::Run& EdgeAdder::run_of(std::uint32_t position) const {
  return *(std::ranges::upper_bound(runs_, position, {}, &Run::first_position) - 1);
}

void EdgeAdder::check(const Readings& readings) const {
  if (readings.rows.empty()) return;
  require_format(readings.rows.size() == readings.rounds.size() * row_bytes_, "rows of the wrong size");
  for (const Skip& skip : readings.skips) {
    const Run& run = run_of(skip.sensor);
    const std::size_t bit = run.first_bit + std::size_t{skip.sensor - run.first_position} * run.bits;
    for (std::size_t row = skip.first; row < skip.end; ++row) {
      require_format(BitReader(readings.rows, row * row_bytes_ * 8 + bit).get(run.bits) == 0,
                     "a skip has a value");
    }
  }
}

void EdgeAdder::choose_cover(Round round) {
  SensorSet sensors;
  std::vector<CoverSeries> series;
  cover_rounds_ = {0, no_round};
  for (const Run& run : runs_) {
    if (run.lease.start > round) {
      cover_rounds_.end = std::min(cover_rounds_.end, run.lease.start);
      continue;
    }
    cover_rounds_.first = std::max(cover_rounds_.first, run.lease.start);
    for (std::uint32_t index = 0; index < run.lease.count; ++index)
      sensors.append(ids_[run.first_position + index]);
    series.push_back({run.lease.series, run.lease.count, run.lease.steps});
  }
  const std::uint64_t incarnation_sum = incarnation_ * sensors.size();
  cover_ = make_cover(std::move(sensors), incarnation_sum, std::move(series));

  runs_by_series_.assign(cover_->series.size(), {});
  for (std::uint32_t index = 0; index < runs_.size(); ++index) {
    if (runs_[index].lease.start > round) continue;
    const auto part =
        std::ranges::lower_bound(cover_->series, runs_[index].lease.series, {}, &CoverSeries::series);
    runs_by_series_[static_cast<std::size_t>(part - cover_->series.begin())].push_back(index);
  }
}

void EdgeAdder::add_up(const Readings& readings, RoundRange rounds, Partial& partial) {
  if (rounds.first < cover_rounds_.first || rounds.first >= cover_rounds_.end) choose_cover(rounds.first);
  partial.rounds = {rounds.first, std::min(rounds.end, cover_rounds_.end)};
  partial.cover = cover_;
  copy_skips(readings, partial);

  const std::size_t first_row = rounds.first - readings.rounds.first;
  pack_records(partial, [&](std::size_t series, std::uint32_t offset) {
    Sums sums;
    if (readings.rows.empty()) return sums;
    for (const std::uint32_t index : runs_by_series_[series]) {
      const Run& run = runs_[index];
      const BitReader in(readings.rows, (first_row + offset) * row_bytes_ * 8 + run.first_bit);
      if (run.bits <= max_narrow_bits) {
        add_narrow(in, run.lease.count, run.bits, run.lease.steps, sums);
      } else {
        add_wide(in, run.lease.count, run.bits, run.lease.steps, sums);
      }
    }
    return sums;
  });
}

std::vector<Partial> EdgeAdder::add_up(std::span<const LateReading> readings) const {
  const auto first_round_of = [](std::span<const LateReading> rest) {
    return rest.first(std::ranges::upper_bound(rest, rest.front().round, {}, &LateReading::round) -
                      rest.begin());
  };
  std::vector<Partial> partials;
  while (!readings.empty()) {
    const std::span<const LateReading> first = first_round_of(readings);
    std::size_t end = first.size();
    for (Round count = 1; end < readings.size() && count < max_partial_rounds; ++count, end += first.size()) {
      const std::span<const LateReading> next = first_round_of(readings.subspan(end));
      if (next.front().round != first.front().round + count ||
          !std::ranges::equal(first, next, {}, &LateReading::position, &LateReading::position))
        break;
    }
    partials.push_back(add_up_run(readings.first(end), first.size()));
    readings = readings.subspan(end);
  }
  return partials;
}

Partial EdgeAdder::add_up_run(std::span<const LateReading> readings, std::size_t per_round) const {
  SensorSet sensors;
  std::vector<CoverSeries> series;
  for (const LateReading& reading : readings.first(per_round)) {
    require_format(reading.position < ids_.size() && reading.round >= run_of(reading.position).lease.start,
                   "a late reading is outside its lease");
    const LeaseRun& run = run_of(reading.position).lease;
    sensors.append(ids_[reading.position]);
    series.push_back({run.series, 1, run.steps});
  }
  Partial partial{{readings.front().round, readings.back().round + 1},
                  make_cover(std::move(sensors), 0, series)};
  std::vector<Sums> sums(partial.cover->series.size() * partial.round_count());
  for (std::size_t place = 0; place < per_round; ++place) {
    const auto& parts = partial.cover->series;
    const auto index =
        std::ranges::lower_bound(parts, series[place].series, {}, &CoverSeries::series) - parts.begin();
    for (std::uint32_t offset = 0; offset < partial.round_count(); ++offset) {
      const std::uint64_t value = readings[offset * per_round + place].steps;
      require_format(value <= series[place].steps, "a reading is out of range");
      Sums& cell = sums[index * partial.round_count() + offset];
      cell = {cell.sum + value, cell.sum_squares + Uint128{value} * value};
    }
  }
  pack_records(partial, [&](std::size_t index, std::uint32_t offset) {
    return sums[index * partial.round_count() + offset];
  });
  return partial;
}

void EdgeAdder::copy_skips(const Readings& readings, Partial& partial) const {
  partial.skips.clear();
  if (readings.rows.empty()) {
    cover_->sensors.for_each([&](SensorId id) { partial.skips.push_back({id, 0, partial.round_count()}); });
    return;
  }
  const auto first = static_cast<std::uint32_t>(partial.rounds.first - readings.rounds.first);
  const std::uint32_t end = first + partial.round_count();
  for (const Skip& skip : readings.skips) {
    if (skip.first >= end || skip.end <= first || run_of(skip.sensor).lease.start > partial.rounds.first)
      continue;
    partial.skips.push_back(
        {ids_[skip.sensor], std::max(skip.first, first) - first, std::min(skip.end, end) - first});
  }
}

}  // namespace grove
