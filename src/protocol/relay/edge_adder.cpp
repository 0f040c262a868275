#include "protocol/relay/edge_adder.h"

#include <algorithm>
#include <utility>

#include "model/moments/running_record.h"
#include "model/moments/source_sensor.h"
#include "protocol/relay/wave_sums.h"
#include "protocol/rows/row_bands.h"
#include "protocol/rows/row_extremes.h"
#include "protocol/rows/row_sums.h"

namespace grove {

EdgeAdder::EdgeAdder(const SensorSet& sensors, const Grant& grant) : incarnation_(grant.incarnation) {
  sensors.for_each([&](SensorId id) { ids_.push_back(id); });

  std::uint32_t position = 0;
  for (const LeaseRun& lease : grant.runs) {
    require_format(lease.count > 0 && lease.count <= ids_.size() - position && lease.steps <= max_steps,
                   "a grant has an impossible run");
    runs_.push_back({lease, position, layout_.columns(), RowLayout::columns_for(lease.steps)});
    layout_.add_sensors(lease.count, lease.steps);
    position += lease.count;
    has_formers_ |= !lease.formers.empty();
  }
  const auto has_started = [&](const LeaseRun& lease) { return lease.start <= grant.frontier; };
  require_format(position == ids_.size() && std::ranges::any_of(grant.runs, has_started),
                 "a grant for other sensors");
}

const EdgeAdder::Run& EdgeAdder::run_of(std::uint32_t position) const {
  return *(std::ranges::upper_bound(runs_, position, {}, &Run::first_position) - 1);
}

void EdgeAdder::choose_cover(Round round) {
  SensorSet sensors;
  std::vector<CoverSeries> series;
  cover_rounds_ = {0, no_round};
  const auto cut_at = [&](Round change) {
    if (change > round) cover_rounds_.end = std::min(cover_rounds_.end, change);
    if (change <= round) cover_rounds_.first = std::max(cover_rounds_.first, change);
  };
  for (const Run& run : runs_) {
    cut_at(run.lease.start);
    if (run.lease.start > round) continue;
    for (const FormerSeries& former : run.lease.formers) cut_at(former.end);
    for (std::uint32_t index = 0; index < run.lease.count; ++index)
      sensors.append(ids_[run.first_position + index]);
    series.push_back(CoverSeries::of(run.lease.series_in(round), run.lease.count, run.lease));
  }
  const std::uint64_t incarnation_sum = incarnation_ * sensors.size();
  cover_ = make_cover(std::move(sensors), incarnation_sum, std::move(series));

  runs_by_series_.assign(cover_->series.size(), {});
  for (std::uint32_t index = 0; index < runs_.size(); ++index) {
    if (runs_[index].lease.start > round) continue;
    const auto part = std::ranges::lower_bound(cover_->series, runs_[index].lease.series_in(round), {},
                                               &CoverSeries::series);
    runs_by_series_[static_cast<std::size_t>(part - cover_->series.begin())].push_back(index);
  }
}

void EdgeAdder::add_up(const Readings& readings, RoundRange rounds, Partial& partial, bool single_skips,
                       std::span<const WaveReadings> waves) {
  if (rounds.first < cover_rounds_.first || rounds.first >= cover_rounds_.end) choose_cover(rounds.first);
  partial.rounds = {rounds.first, std::min(rounds.end, cover_rounds_.end)};
  partial.cover = cover_;
  partial.skips.clear();
  partial.names_all = true;
  add_waves(waves, partial);
  if (!readings.has_rows) {
    cover_->sensors.for_each([&](SensorId id) { partial.skips.push_back({id, 0, partial.round_count()}); });
    partial.clear_extremes();
    partial.clear_bands();
    return pack_records(partial, [](std::size_t, std::uint32_t) { return Record{}; });
  }
  const Cell* rows = without_taken(
      readings.rows.data() + (rounds.first - readings.rounds.first) * layout_.columns(), partial.rounds);
  const std::size_t added = add_rows(rows, partial);
  single_skips &= partial.rounds.first >= any_late_until_;
  if (added < partial.cell_count()) list_skips(rows, single_skips, partial);
  partial.names_all =
      single_skips || added + partial.skips.size() * partial.round_count() == partial.cell_count();
}

std::size_t EdgeAdder::add_rows(const Cell* rows, Partial& partial) const {
  partial.size_records();
  std::size_t added = 0;
  for (std::size_t series = 0; const RecordShape shape : partial.cover->shapes) {
    added += shape.fits_a_word() ? add_series<std::uint64_t>(rows, series, partial)
                                 : add_series<Uint128>(rows, series, partial);
    ++series;
  }
  partial.clear_extremes();
  find_extremes(rows, partial);
  partial.clear_bands();
  count_bands(rows, partial);
  return added;
}

template <class Word>
std::size_t EdgeAdder::add_series(const Cell* rows, std::size_t series, Partial& partial) const {
  thread_local std::vector<BasicRecord<Word>> scratch;
  scratch.assign(partial.round_count(), {});
  const std::span records(scratch);
  for (const std::uint32_t index : runs_by_series_[series]) {
    const Run& run = runs_[index];
    const SensorColumns columns{rows + run.first_column, layout_.columns(), run.lease.count,
                                run.columns_each};
    require_format(add_readings(columns, records) <= run.lease.steps, "a reading is out of range");
  }
  const RecordShape shape = partial.cover->shapes[series];
  std::uint8_t* place = &partial.records[partial.start_of(shape)];
  std::size_t added = 0;
  for (const BasicRecord<Word> record : records) {
    store_record(place, shape, record);
    place += shape.bytes;
    added += record.count;
  }
  return added;
}

void EdgeAdder::add_waves(std::span<const WaveReadings> waves, Partial& partial) {
  thread_local WaveSums sums;
  thread_local Partial piece;
  partial.waves.clear();
  while (!waves.empty()) {
    const Round shift = waves.front().shift;
    sums.begin(partial, shift);
    for (; !waves.empty() && waves.front().shift == shift; waves = waves.subspan(1)) {
      const Readings& late = waves.front().readings;
      const RoundRange carriers{std::max(late.rounds.first, partial.rounds.first),
                                std::min(late.rounds.end, partial.rounds.end)};
      if (carriers.empty()) continue;
      const Cell* rows = late.rows.data() + (carriers.first - late.rounds.first) * layout_.columns();
      piece.rounds = wave_rounds(carriers, shift);
      piece.cover = cover_;
      add_rows(rows, piece);
      sums.add(piece);
      note_late_sensors(rows, carriers, shift);
    }
    sums.finish(partial);
  }
}

// A sender that is this late comes again in about as long.
void EdgeAdder::note_late_sensors(const Cell* rows, RoundRange rounds, Round shift) {
  const Round until = rounds.end + shift + shift / 4;
  any_late_until_ = std::max(any_late_until_, until);
  late_until_.resize(layout_.columns());
  thread_local std::vector<Cell> highest;
  highest.assign(layout_.columns(), absent_cell);
  for (Round left = rounds.size(); left > 0; --left, rows += highest.size())
    std::transform(highest.begin(), highest.end(), rows, highest.begin(), std::ranges::max);
  for (std::size_t column = 0; column < highest.size(); ++column) {
    if (highest[column] != absent_cell) late_until_[column] = std::max(late_until_[column], until);
  }
}

const Cell* EdgeAdder::without_taken(const Cell* rows, RoundRange rounds) const {
  if (std::ranges::none_of(runs_, [&](const Run& run) { return run.lease.taken.overlaps(rounds); }))
    return rows;
  thread_local Padded<Cell> copy;
  const std::size_t cells = rounds.size() * layout_.columns();
  std::copy_n(rows, cells, copy.with_room(cells));
  for (Round round = rounds.first; round < rounds.end; ++round) {
    Cell* row = copy.data() + (round - rounds.first) * layout_.columns();
    for (const Run& run : runs_) {
      if (run.lease.taken.contains(round))
        std::fill_n(row + run.first_column, std::size_t{run.lease.count} * run.columns_each, absent_cell);
    }
  }
  return copy.data();
}

void EdgeAdder::find_extremes(const Cell* rows, Partial& partial) const {
  for_each_extremes(partial, partial.rounds, [&](std::size_t series, std::uint32_t row, Extremes& extremes) {
    for (const std::uint32_t index : runs_by_series_[series]) {
      const Run& run = runs_[index];
      extremes.merge(extremes_in_row(rows + row * layout_.columns() + run.first_column, run.columns_each,
                                     std::span(ids_).subspan(run.first_position, run.lease.count)));
    }
  });
}

void EdgeAdder::count_bands(const Cell* rows, Partial& partial) const {
  for_each_bands(partial, partial.rounds,
                 [&](std::size_t series, std::uint32_t row, std::span<std::uint32_t> counts) {
                   for (const std::uint32_t index : runs_by_series_[series]) {
                     const Run& run = runs_[index];
                     count_bands_in_row(rows + row * layout_.columns() + run.first_column, run.columns_each,
                                        run.lease.count, run.lease.band_edges, counts);
                   }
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
      const auto is_alike = [&](const LateReading& one, const LateReading& other) {
        if (one.position != other.position || !has_formers_) return one.position == other.position;
        const LeaseRun& run = run_of(one.position).lease;
        return run.series_in(one.round) == run.series_in(other.round);
      };
      if (next.front().round != first.front().round + count || !std::ranges::equal(first, next, is_alike))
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
    require_format(reading.position < ids_.size(), "a late reading is outside its lease");
    const LeaseRun& run = run_of(reading.position).lease;
    sensors.append(ids_[reading.position]);
    series.push_back(CoverSeries::of(run.series_in(reading.round), 1, run));
  }
  Partial partial{{readings.front().round, readings.back().round + 1},
                  make_cover(std::move(sensors), 0, series)};
  std::vector<RunningRecord> sums(partial.cover->series.size() * partial.round_count());
  for (std::size_t place = 0; place < per_round; ++place) {
    const auto& parts = partial.cover->series;
    const auto index =
        std::ranges::lower_bound(parts, series[place].series, {}, &CoverSeries::series) - parts.begin();
    for (std::uint32_t offset = 0; offset < partial.round_count(); ++offset) {
      const auto [round, position, steps] = readings[offset * per_round + place];
      require_format(steps <= series[place].steps, "a reading is out of range");
      sums[index * partial.round_count() + offset].add(ids_[position], steps,
                                                       run_of(position).lease.band_edges);
    }
  }
  pack_running_records(partial, [&](std::size_t index, std::uint32_t offset) -> const RunningRecord& {
    return sums[index * partial.round_count() + offset];
  });
  return partial;
}

void EdgeAdder::list_skips(const Cell* rows, bool single_skips, Partial& partial) const {
  const std::uint32_t end = partial.round_count();
  for (const Run& run : runs_) {
    if (run.lease.start > partial.rounds.first) continue;
    for (std::uint32_t index = 0; index < run.lease.count; ++index) {
      const std::size_t place = run.first_column + std::size_t{index} * run.columns_each;
      if (partial.rounds.first < any_late_until_ && partial.rounds.first < late_until_[place]) continue;
      const Cell* column = rows + place;
      const auto skips = [&](std::size_t row) { return column[row * layout_.columns()] == absent_cell; };
      for (std::uint32_t row = 0; row < end; ++row) {
        const std::uint32_t first = row;
        while (row < end && skips(row)) ++row;
        if (!single_skips && row < end) break;
        if (first < row) partial.skips.push_back({ids_[run.first_position + index], first, row});
      }
    }
  }
}

}  // namespace grove
