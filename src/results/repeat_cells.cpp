#include "results/repeat_cells.h"

#include "protocol/collector/previews.h"
#include "results/repeat_sums.h"
#include "store/marks.h"

namespace grove {
namespace {

// Neighbours with the same rounds share a mark, whatever their values.
void add_marks(store::Batch& batch, std::span<const Repeat> repeats) {
  SensorRange sensors;
  RoundRange rounds;
  for (auto next = repeats.begin(); next != repeats.end();) {
    Repeat run = *next++;
    for (; next != repeats.end() && next->sensor == run.sensor && next->rounds.first == run.rounds.end;
         ++next)
      run.rounds.end = next->rounds.end;
    if (run.sensor != sensors.end || run.rounds != rounds) {
      store::add_heard(batch, sensors, std::exchange(rounds, run.rounds));
      sensors.first = run.sensor;
    }
    sensors.end = run.sensor + 1;
  }
  store::add_heard(batch, sensors, rounds);
}

// Sums wrap around, so adding this takes them out.
store::Sums opposite_of(const store::Sums& sums) {
  return {-sums.sum, -sums.sum_squares, ~sums.sum_squares_carry + (sums.sum_squares == 0 ? 1 : 0),
          -sums.count};
}

void add_stretch(store::Table& table, std::size_t column, RoundRange rounds, const store::Cell& cell) {
  for (auto row = std::ranges::upper_bound(table.rows, rounds.first, {}, &RoundRange::end);
       row != table.rows.end() && row->first < rounds.end; ++row) {
    if (row->empty()) continue;
    add_times(table.cells, (row - table.rows.begin()) * table.column_count + column, cell,
              common_rounds(*row, rounds).size());
  }
}

}  // namespace

void add_repeats(store::Batch& batch, std::span<const Repeat> repeats, const Campus& campus) {
  add_marks(batch, repeats);
  for (auto first = repeats.begin(); first != repeats.end();) {
    const SeriesId series = campus.sensors[first->sensor].series;
    const auto end = std::find_if(first, repeats.end(), [&](const Repeat& each) {
      return campus.sensors[each.sensor].series != series;
    });
    for_each_stretch(
        {first, end}, campus.metric_of(first->sensor),
        [&](RoundRange rounds, const store::Cell& cell) { batch.add_to_each(series, rounds, cell); });
    first = end;
  }
}

void add_previews(const View& view, const store::Columns& columns, store::Table& table) {
  if (!view.previews || table.rows.empty()) return;
  const auto members_of = [&](SeriesId series) {
    return std::ranges::equal_range(columns.members(), series, {}, &store::Columns::Member::series);
  };
  const auto of_all = members_of(store::all_series);
  const auto add = [&](bool is_withdrawn, SeriesId series, std::span<const Repeat> repeats) {
    view.step();
    const auto members = members_of(series);
    const auto add_cell = [&](RoundRange rounds, store::Cell cell) {
      if (is_withdrawn) cell = {opposite_of(cell.sums)};
      for (const auto member : members) add_stretch(table, member.column, rounds, cell);
      for (const auto member : of_all)
        add_stretch(table, member.column, rounds, {{.count = cell.sums.count}});
    };
    for_each_stretch(repeats, view.campus().metric_of(repeats.front().sensor), add_cell);
  };
  const RoundRange rounds{table.rows.front().first, table.rows.back().end};
  const auto is_wanted = [&](SeriesId series) { return !of_all.empty() || !members_of(series).empty(); };
  view.previews->for_each(rounds, is_wanted, std::bind_front(add, false));
  view.previews->withdrawn().for_each(rounds, is_wanted, std::bind_front(add, true));
}

RoundSet previewed(const View& view, RoundRange rounds) {
  if (!view.previews) return {};
  const auto is_wholly_visible = [&](SeriesId series) {
    if (view.hidden && view.hidden->contains(series)) return false;
    return !view.visible || std::ranges::binary_search(*view.visible, series);
  };
  RoundSet found = view.previews->occupied(rounds, is_wholly_visible);
  if (!view.hidden) return found;
  for (const auto& [id, hidden] : *view.hidden) {
    const auto is_it = [id = id](SeriesId series) { return series == id; };
    found.add_all(difference(view.previews->occupied(rounds, is_it), hidden));
  }
  return found;
}

std::vector<SensorId> previewed_sensors(const View& view, Round round) {
  std::vector<SensorId> sensors;
  const auto add = [&](SeriesId, std::span<const Repeat> repeats) {
    for (const Repeat& repeat : repeats) sensors.push_back(repeat.sensor);
  };
  if (view.previews) view.previews->for_each({round, round + 1}, [](SeriesId) { return true; }, add);
  return sensors;
}

}  // namespace grove
