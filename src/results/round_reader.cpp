#include "results/round_reader.h"

#include <algorithm>

#include "base/cancellation.h"
#include "results/partial_totals.h"

namespace grove {
namespace {

// A table of a few series spans no more chapters than are read ahead, and a short page decodes little.
constexpr std::size_t max_cells_passed = 16 * RoundReader::max_table_cells;

RoundRange first_rounds(RoundRange rounds, std::size_t max_cells, std::size_t width) {
  const Round most = std::max<Round>(1, max_cells / std::max<std::size_t>(1, width));
  return {rounds.first, std::min(rounds.end, rounds.first + most)};
}

Record record_at(const Partial& partial, std::size_t index, Round round) {
  const RecordShape shape = partial.cover->shapes[index];
  return load_record<Uint128>(
      &partial.records[partial.start_of(shape) + (round - partial.rounds.first) * shape.bytes], shape);
}

void add_columns(const Partial& partial, std::span<const SeriesId> series, RoundTable& table) {
  const RoundRange rounds = overlap(partial.rounds, table.rounds);
  const std::vector<CoverSeries>& parts = partial.cover->series;
  const auto cell = [&](Round round, std::size_t column) -> Sums& {
    return table.cells[(round - table.rounds.first) * table.series_count + column];
  };
  for (std::size_t column = 0; column < series.size(); ++column) {
    const auto part = std::ranges::lower_bound(parts, series[column], {}, &CoverSeries::series);
    if (part == parts.end() || part->series != series[column]) continue;
    for (Round round = rounds.first; round < rounds.end; ++round) {
      const Sums sums = sums_of(record_at(partial, part - parts.begin(), round));
      partial.is_withdrawn ? cell(round, column) -= sums : cell(round, column) += sums;
    }
  }
  for (Round round = rounds.first; round < rounds.end; ++round) {
    std::uint64_t& any_count = cell(round, series.size()).count;
    for (std::size_t index = 0; any_count == 0 && index < parts.size(); ++index)
      any_count = record_at(partial, index, round).count;
  }
}

}  // namespace

std::vector<std::shared_ptr<const LoggedPartial>> RoundReader::partials(const Chapter& chapter,
                                                                        RoundRange rounds) const {
  if (!chapter.touches(rounds)) return {};
  return cache_.partials(chapter, rounds, &catalog_.view().campus());
}

void RoundReader::read_ahead_of(const Chapter& chapter) const {
  const std::size_t count = cache_.note_visit(chapter);
  if (count == 0) return;
  const std::vector<Chapter> next = catalog_.chapters_from(chapter.end, count);
  cache_.decode_soon(next, catalog_.view().timeline->campus);
}

template <class Visit>
void RoundReader::for_each_partial(const View& view, RoundRange rounds, LogIndex first_entry,
                                   Visit visit) const {
  throw_if_cancelled(view.cancellation);
  if (rounds.empty()) return;
  for (const Chapter& chapter : catalog_.chapters_of(rounds, first_entry)) {
    if (chapter.first > view.applied) break;
    throw_if_cancelled(view.cancellation);
    read_ahead_of(chapter);
    for (const auto& logged : partials(chapter, rounds)) {
      if (logged->index >= first_entry && logged->index <= view.applied) visit(logged->partial);
    }
  }
}

void RoundReader::read_some(const View& view, RoundRange rounds, RoundTable& table) const {
  const std::size_t width = view.campus().series.size();
  rounds = first_rounds(rounds, max_table_cells, width);
  table.reset(rounds, width);
  const auto row_of = [&, cells = table.cells.data()](Round round) {
    return cells + (round - rounds.first) * width;
  };
  if (view.campus().has_extremes()) table.extremes.resize(table.cells.size());
  for_each_partial(view, rounds, 0, [&](const Partial& partial) {
    add_sums(partial, rounds, row_of);
    add_extremes(partial, rounds, [&](Round round, SeriesId series) -> Extremes& {
      return table.extremes[table.start_of(round) + series];
    });
  });
}

void RoundReader::read_some(const View& view, RoundRange rounds, std::span<const SeriesId> series,
                            RoundTable& table) const {
  rounds = first_rounds(rounds, max_cells_passed, view.campus().series.size());
  table.reset(first_rounds(rounds, max_table_cells, series.size() + 1), series.size() + 1);
  for_each_partial(view, table.rounds, 0,
                   [&](const Partial& partial) { add_columns(partial, series, table); });
}

void RoundReader::add_up(const View& view, RoundRange rounds, std::vector<Totals>& totals,
                         LogIndex first_entry) const {
  const auto row_of = [cells = totals.data()](Round) { return cells; };
  for_each_partial(view, rounds, first_entry,
                   [&](const Partial& partial) { add_partial(partial, rounds, row_of); });
}

std::optional<Round> RoundReader::last_with_reading(const View& view, RoundRange rounds) const {
  // Each step looks twice as far back, so a long run of empty rounds takes few steps.
  for (Round reach = 1; !rounds.empty(); reach *= 2) {
    const RoundRange step{rounds.end - std::min(reach, rounds.size()), rounds.end};
    if (const std::optional<Round> last = bisect_for_last(view, step)) return last;
    rounds.end = step.first;
  }
  return std::nullopt;
}

std::optional<Round> RoundReader::bisect_for_last(const View& view, RoundRange rounds) const {
  rounds.first = catalog_.next_occupied(rounds);
  if (rounds.size() > 1 && rounds.size() * view.campus().series.size() > max_table_cells) {
    const Round middle = rounds.first + rounds.size() / 2;
    const std::optional<Round> last = bisect_for_last(view, {middle, rounds.end});
    return last ? last : bisect_for_last(view, {rounds.first, middle});
  }
  RoundTable table;
  read_some(view, rounds, table);
  for (Round end = table.rounds.end; end > rounds.first; --end) {
    if (has_reading(table.row(end - 1))) return end - 1;
  }
  return std::nullopt;
}

std::optional<Round> RoundReader::newest(const View& view) const {
  return last_with_reading(view, {view.first_round, std::min(view.reached, view.present_end)});
}

Round RoundReader::newest_end(const View& view) const {
  const std::optional<Round> last =
      last_with_reading(view, overlap(view.open_rounds(), {0, view.present_end}));
  return last ? *last + 1 : view.final_below;
}

Missing RoundReader::missing(const View& view, Round round) const {
  const std::vector<Sensor>& sensors = view.campus().sensors;
  // A supplement covers a sensor again, after the partial in which it skipped.
  std::vector<std::uint8_t> unskipped(sensors.size());
  std::vector<Totals> totals(view.campus().series.size());
  for_each_partial(view, {round, round + 1}, 0, [&](const Partial& partial) {
    const Round offset = round - partial.rounds.first;
    partial.cover->sensors.for_each(
        [&](SensorId sensor) { unskipped[sensor] += partial.is_withdrawn ? -1 : 1; });
    for_each_skip(partial, [&](const Skip& skip) {
      unskipped[skip.sensor] -= skip.first <= offset && offset < skip.end ? 1 : 0;
    });
    add_partial(partial, {round, round + 1}, [&](Round) { return totals.data(); });
  });
  const std::uint32_t version = view.timeline->version_of(round);
  Missing missing{.unnamed = std::vector<std::uint64_t>(totals.size())};
  for (SensorId sensor = 0; sensor < sensors.size(); ++sensor) {
    if (unskipped[sensor] != 0) ++missing.unnamed[sensors[sensor].series];
    if (unskipped[sensor] == 0 && in_service(sensors[sensor], version)) missing.named.push_back(sensor);
  }
  for (SeriesId series = 0; series < totals.size(); ++series)
    missing.unnamed[series] -= std::min(missing.unnamed[series], totals[series].count);
  return missing;
}

std::vector<RoundRange> RoundReader::changed_since(const View& view, LogIndex index) const {
  const RoundRange open = view.open_rounds();
  std::vector<RoundRange> changed;
  for_each_partial(view, open, index + 1, [&](const Partial& partial) {
    if (has_reading(partial)) unite(changed, overlap(partial.rounds, open));
  });
  return changed;
}

}  // namespace grove
