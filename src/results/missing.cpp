#include "results/missing.h"

#include "results/cell_reader.h"
#include "results/repeat_cells.h"
#include "store/marks.h"

namespace grove {
namespace {

// A wave does not say whose readings it has, but the row that carries it names none of them as skipping.
void add_late_senders(const View& view, std::size_t family, Round round, std::vector<bool>& heard) {
  const Campus& campus = view.campus();
  const auto step = [&] { view.step(); };
  std::vector<RoundRange> rows_by_series(campus.series.size());
  RoundSet all_rows;
  const auto note_rows = [&](SeriesId series, RoundRange rows) {
    rows_by_series[series] = store::hull(rows_by_series[series], rows);
    all_rows.add(rows);
  };
  store::for_each_late(*view.snapshot, family, round, note_rows, step);
  const auto note_heard = [&](SensorRange sensors, RoundRange rows) {
    for (SensorId id = sensors.first; id < sensors.end; ++id) {
      if (!intersection(rows, rows_by_series[campus.sensors[id].series]).empty()) heard[id] = true;
    }
  };
  for (const RoundRange rows : all_rows.ranges())
    store::for_each_carried(*view.snapshot, family, round, rows, note_heard, step);
}

// By sensor: whether the round may hold a reading of it.
std::vector<bool> heard_in(const View& view, Round round) {
  std::vector<bool> heard(view.campus().sensors.size());
  const auto note = [&](SensorRange sensors, RoundRange) {
    std::fill(heard.begin() + sensors.first, heard.begin() + sensors.end, true);
  };
  store::for_each_heard(*view.snapshot, {round, round + 1}, note, [&] { view.step(); });
  for (const SensorId id : previewed_sensors(view, round)) heard[id] = true;
  for (const std::size_t family : {store::marks_family, store::waves_family})
    add_late_senders(view, family, round, heard);
  return heard;
}

}  // namespace

Missing missing_in(const View& view, Round round) {
  const Timeline& timeline = *view.timeline;
  const std::vector<Sensor>& sensors = view.campus().sensors;
  store::Table table;
  read_rounds(view, store::Columns::first(view.campus().series.size()), RoundSet({round, round + 1}), table);
  const std::span<const store::Sums> sums = table.sums(0);
  const std::vector<bool> heard = heard_in(view, round);

  Missing missing{.unnamed = std::vector<std::uint64_t>(sums.size())};
  std::vector<std::uint64_t> marked(sums.size());
  for (SensorId id = 0; id < sensors.size(); ++id) marked[sensors[id].series] += heard[id] ? 1 : 0;
  for (SensorId id = 0; id < sensors.size(); ++id) {
    if (!timeline.expects(id, round)) continue;
    const SeriesId series = sensors[id].series;
    // Readings without marks could be anybody's, and a sensor may have spoken under another id.
    bool may_count = heard[id] || sums[series].count > marked[series];
    timeline.namesakes->for_each(id, [&](SensorId other) { may_count = may_count || heard[other]; });
    if (may_count && sums[series].count != 0) {
      ++missing.unnamed[series];
    } else {
      missing.named.push_back(id);
    }
  }
  for (SeriesId series = 0; series < sums.size(); ++series)
    missing.unnamed[series] -= std::min(missing.unnamed[series], sums[series].count);
  return missing;
}

}  // namespace grove
