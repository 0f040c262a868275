#include "results/round_reader.h"

#include <algorithm>

namespace grove {
namespace {

RoundRange rounds_of(const Skip& skip, const Partial& partial) {
  return {partial.rounds.first + skip.first, partial.rounds.first + skip.end};
}

// Adds what a partial holds of `rounds` to cell_of(round, series).
template <class CellOf>
void add_partial(const Partial& partial, RoundRange rounds, const Campus& campus, CellOf cell_of) {
  const std::vector<CoverSeries>& series = partial.cover->series;
  const Round first = partial.rounds.first;
  for_each_record(partial, [&](std::size_t index, std::uint32_t offset, Uint128 sum, Uint128 sum_squares) {
    if (first + offset - rounds.first >= rounds.size()) return;  // Earlier rounds wrap around.
    Totals& cell = cell_of(first + offset, series[index].series);
    cell.count += series[index].count;
    cell.add_sums(sum, sum_squares);
  });
  for (const Skip& skip : partial.skips) {
    const RoundRange skipped = overlap(rounds_of(skip, partial), rounds);
    const SeriesId skipped_series = campus.sensors[skip.sensor].series;
    for (Round round = skipped.first; round < skipped.end; ++round) --cell_of(round, skipped_series).count;
  }
}

}  // namespace

bool has_reading(std::span<const Totals> row) {
  return std::ranges::any_of(row, [](const Totals& cell) { return cell.count != 0; });
}

template <class Visit>
void RoundReader::for_each_partial(const View& view, RoundRange rounds, Visit visit) const {
  if (rounds.empty()) return;
  for (const Chapter& chapter : catalog_.chapters_of(rounds)) {
    for (const auto& logged : cache_.partials(chapter, rounds)) {
      if (logged->index <= view.applied) visit(logged->partial);
    }
  }
}

void RoundReader::read_some(const View& view, RoundRange rounds, RoundTable& table) const {
  const std::size_t width = view.campus().series.size();
  const Round most = std::max<Round>(1, max_table_cells / std::max<std::size_t>(1, width));
  rounds.end = std::min(rounds.end, rounds.first + most);
  table.reset(rounds, width);
  const auto cell_of = [&, cells = table.cells.data()](Round round, SeriesId series) -> Totals& {
    return cells[(round - rounds.first) * width + series];
  };
  for_each_partial(view, rounds,
                   [&](const Partial& partial) { add_partial(partial, rounds, view.campus(), cell_of); });
}

void RoundReader::add_up(const View& view, RoundRange rounds, std::vector<Totals>& totals) const {
  const auto cell_of = [&](Round, SeriesId series) -> Totals& { return totals[series]; };
  for_each_partial(view, rounds,
                   [&](const Partial& partial) { add_partial(partial, rounds, view.campus(), cell_of); });
}

std::optional<Round> RoundReader::last_with_reading(const View& view, RoundRange rounds) const {
  RoundTable table;
  // Each step looks twice as far back, so a long run of empty rounds takes few steps.
  for (Round reach = 1; !rounds.empty(); reach *= 2) {
    const RoundRange step{rounds.end - std::min(reach, rounds.size()), rounds.end};
    rounds.end = step.first;
    std::optional<Round> last;
    for (RoundRange part : catalog_.occupied(step)) {
      for (; !part.empty(); part.first = table.rounds.end) {
        read_some(view, part, table);
        for (Round round = table.rounds.first; round < table.rounds.end; ++round) {
          if (has_reading(table.row(round))) last = round;
        }
      }
    }
    if (last) return last;
  }
  return std::nullopt;
}

std::vector<SensorId> RoundReader::missing(const View& view, RoundRange rounds) const {
  const std::vector<Sensor>& sensors = view.campus().sensors;
  std::vector<Round> readings(sensors.size());
  for_each_partial(view, rounds, [&](const Partial& partial) {
    const Round round_count = overlap(partial.rounds, rounds).size();
    partial.cover->sensors.for_each([&](SensorId sensor) { readings[sensor] += round_count; });
    for (const Skip& skip : partial.skips) {
      readings[skip.sensor] -= overlap(rounds_of(skip, partial), rounds).size();
    }
  });
  const std::uint32_t version = view.timeline->version_of(rounds.first);
  std::vector<SensorId> absent;
  for (SensorId sensor = 0; sensor < sensors.size(); ++sensor) {
    if (readings[sensor] == 0 && in_service(sensors[sensor], version)) absent.push_back(sensor);
  }
  return absent;
}

std::vector<RoundRange> RoundReader::changed_since(const View& view, LogIndex index) const {
  const RoundRange open = view.open_rounds();
  std::vector<RoundRange> changed;
  if (open.empty()) return changed;
  for (const Chapter& chapter : catalog_.chapters_of(open)) {
    if (chapter.end <= index + 1) continue;
    for (const auto& logged : cache_.partials(chapter, open)) {
      if (logged->index > index && logged->index <= view.applied) {
        unite(changed, overlap(logged->partial.rounds, open));
      }
    }
  }
  return changed;
}

}  // namespace grove
