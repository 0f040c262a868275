#include "results/fold_codec.h"

#include "model/moments/partial_codec.h"
#include "results/partial_totals.h"

namespace grove {
namespace {

// It names made-up sensors: as many of each series as reported in one round.
CoverRef cover_of(const RoundTable& table, const Campus& campus) {
  std::vector<std::uint64_t> counts(table.series_count);
  for (Round round = table.rounds.first; round < table.rounds.end; ++round) {
    for (SeriesId id = 0; id < counts.size(); ++id)
      counts[id] = std::max(counts[id], table.row(round)[id].count);
  }
  std::vector<CoverSeries> series;
  SensorId sensor_count = 0;
  for (SeriesId id = 0; id < counts.size(); ++id) {
    if (counts[id] == 0) continue;
    series.push_back(
        {id, static_cast<std::uint32_t>(counts[id]), campus.metrics[campus.series[id].metric].steps});
    sensor_count += series.back().count;
  }
  SensorSet sensors;
  sensors.append({0, sensor_count});
  return make_cover(std::move(sensors), 0, std::move(series));
}

}  // namespace

Bytes encode_fold(const RoundTable& table, const Campus& campus) {
  Partial sums{table.rounds, cover_of(table, campus)};
  pack_records(sums, [&](std::size_t index, std::uint32_t offset) {
    const Sums& cell = table.row(table.rounds.first + offset)[sums.cover->series[index].series];
    return Record{static_cast<std::uint32_t>(cell.count), cell.sum, cell.sum_squares};
  });
  Bytes stored;
  ByteWriter out(stored);
  PartialEncoder().encode(out, sums);
  for (std::size_t cell = 0; cell < table.extremes.size(); ++cell) {
    const Extremes& found = table.extremes[cell];
    if (found.empty()) continue;
    for (const std::uint64_t field :
         {cell / table.series_count, cell % table.series_count, found.min, found.max})
      out.number(field);
    for (const SensorId sensor : {found.min_sensor, found.max_sensor}) out.number(sensor);
  }
  return stored;
}

bool decode_fold(ByteView stored, RoundTable& table) {
  ByteReader in(stored);
  Partial sums;
  PartialDecoder().decode(in, sums);
  if (sums.cover->series.back().series >= table.series_count) return false;
  add_sums(sums, table.rounds, [&](Round round) { return &table.cells[table.start_of(round)]; });
  while (!in.done()) {
    const Round round = sums.rounds.first + in.number(max_partial_rounds);
    const auto series = in.number<SeriesId>();
    const Extremes found{in.number(), in.number(), in.number<SensorId>(), in.number<SensorId>()};
    if (series >= table.series_count || table.extremes.empty()) return false;
    if (table.rounds.first <= round && round < table.rounds.end)
      table.extremes[table.start_of(round) + series] = found;
  }
  return true;
}

}  // namespace grove
