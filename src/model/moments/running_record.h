#pragma once

#include "model/moments/partial.h"

namespace grove {

// All that a partial holds of one series in one round, made from single readings. `edges` are the band_edges
// of their metric.
struct RunningRecord {
  Record record;
  Extremes extremes;
  std::vector<std::uint32_t> band_counts;  // Empty until the first reading.

  void add(SensorId sensor, std::uint64_t steps, BandEdges edges) {
    record = {record.count + 1, record.sum + steps, record.sum_squares + Uint128{steps} * steps};
    extremes.merge(Extremes::of(steps, sensor));
    band_counts.resize(band_count(edges));
    if (!edges.empty()) ++band_counts[band_of(edges, steps)];
  }

  // Takes out a reading that was added. If it was one of the extremes, this empties them and returns false:
  // where they are wanted, the caller merges the remaining readings into them.
  bool remove(SensorId sensor, std::uint64_t steps, BandEdges edges) {
    record = {record.count - 1, record.sum - steps, record.sum_squares - Uint128{steps} * steps};
    if (!edges.empty()) --band_counts[band_of(edges, steps)];
    if (!extremes.may_come_from(Extremes::of(steps, sensor))) return true;
    extremes = {};
    return false;
  }
};

// Fills a partial that has its rounds and cover from record_of(index into cover->series, round offset), which
// returns a const RunningRecord&.
template <class RecordOf>
void pack_running_records(Partial& partial, RecordOf record_of) {
  pack_records(partial,
               [&](std::size_t index, std::uint32_t offset) { return record_of(index, offset).record; });
  partial.clear_extremes();
  for_each_extremes(partial, partial.rounds,
                    [&](std::size_t index, std::uint32_t offset, Extremes& extremes) {
                      extremes = record_of(index, offset).extremes;
                    });
  partial.clear_bands();
  for_each_bands(partial, partial.rounds,
                 [&](std::size_t index, std::uint32_t offset, std::span<std::uint32_t> counts) {
                   add_band_counts(counts, record_of(index, offset).band_counts);
                 });
}

}  // namespace grove
