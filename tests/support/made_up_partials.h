#pragma once

#include <array>

#include "model/moments/running_record.h"
#include "support/summed_readings.h"

namespace grove::testing {

// Sensors whose readings are a function of their id and the round. Their series take turns at narrow and wide
// metrics, with and without extremes and bands.
struct MadeUpSensors {
  SeriesId series_count = 1;
  std::uint32_t sensors_each = 1;
  std::uint64_t skips_of_16 = 0;

  SensorId end() const { return series_count * sensors_each; }

  // Made reading by reading.
  Partial partial(const SensorSet& sensors, RoundRange rounds) const {
    std::vector<CoverSeries> series;
    sensors.for_each([&](SensorId id) { series.push_back(one_of(id / sensors_each)); });
    Partial partial{.rounds = rounds, .cover = make_cover(sensors, 0, series), .names_all = false};
    std::vector<RunningRecord> records(series_count * rounds.size());
    sensors.for_each([&](SensorId id) {
      const CoverSeries part = one_of(id / sensors_each);
      const std::array edges{part.steps / 2 + 2, part.steps / 2 + 5};
      for (Round round = rounds.first; round < rounds.end; ++round) {
        const std::uint64_t draw = ((round << 32 | id) + 1) * 0x9e3779b97f4a7c15 >> 20 ^ round * round * id;
        if (draw / 8 % 16 < skips_of_16) continue;
        records[part.series * rounds.size() + round - rounds.first].add(
            id, part.steps / 2 + draw % 8, part.band_count > 0 ? BandEdges(edges) : BandEdges());
      }
    });
    pack_running_records(partial, [&](std::size_t index, std::uint32_t offset) -> const RunningRecord& {
      return records[partial.cover->series[index].series * rounds.size() + offset];
    });
    return partial;
  }

 private:
  static CoverSeries one_of(SeriesId series) {
    constexpr std::array<std::uint64_t, 7> steps{
        16, 100, 16'500, 500'000, 100, 16'500, std::uint64_t{1} << 40};
    return {series, 1, steps[series % steps.size()], series % 3 == 0,
            static_cast<std::uint8_t>(series % 5 == 0 ? 3 : 0)};
  }
};

inline bool same_sums(const Partial& one, const Partial& other) {
  return one.rounds == other.rounds && *one.cover == *other.cover && records_of(one) == records_of(other) &&
         one.extremes == other.extremes && one.band_counts == other.band_counts;
}

}  // namespace grove::testing
