#pragma once

#include <functional>

#include "model/moments/partial.h"
#include "model/moments/source_sensor.h"

namespace grove::testing {

// Gives a sensor's steps in a round, or no_reading.
using ValueOf = std::function<std::uint64_t(SensorId, Round)>;

// The partial of these readings, with every skip named. Sensors take turns at the series.
inline Partial partial_of(SensorRange ids, RoundRange rounds, std::uint64_t steps, const ValueOf& value_of,
                          SeriesId series_count = 1) {
  SensorSet sensors;
  sensors.append(ids);
  std::vector<CoverSeries> series;
  sensors.for_each([&](SensorId id) { series.push_back({id % series_count, 1, steps}); });
  Partial partial{rounds, make_cover(sensors, 0, series)};
  std::vector<Record> records(series_count * rounds.size());
  sensors.for_each([&](SensorId id) {
    for (std::uint32_t offset = 0; offset < rounds.size(); ++offset) {
      const std::uint64_t value = value_of(id, rounds.first + offset);
      Record& record = records[id % series_count * rounds.size() + offset];
      if (value == no_reading) {
        partial.skips.push_back({id, offset, offset + 1});
      } else {
        record = {record.count + 1, record.sum + value, record.sum_squares + Uint128{value} * value};
      }
    }
  });
  normalize_skips(partial.skips);
  pack_records(partial, [&](std::size_t index, std::uint32_t offset) {
    return records[partial.cover->series[index].series * rounds.size() + offset];
  });
  return partial;
}

// Gives the last of the series of a partial_of() its extremes.
inline void add_extremes(Partial& partial, const ValueOf& value_of, SeriesId series_count = 1) {
  std::vector<CoverSeries> series = partial.cover->series;
  series.back().has_extremes = true;
  partial.cover = make_cover(partial.cover->sensors, 0, series);
  partial.clear_extremes();
  partial.cover->sensors.for_each([&](SensorId id) {
    for (std::uint32_t offset = 0; offset < partial.round_count(); ++offset) {
      const std::uint64_t value = value_of(id, partial.rounds.first + offset);
      if (id % series_count == series.back().series && value != no_reading)
        partial.extremes[offset].merge(Extremes::of(value, id));
    }
  });
}

inline std::vector<Record> records_of(const Partial& partial) {
  std::vector<Record> records;
  for_each_record(partial,
                  [&](std::size_t, std::uint32_t, const Record& record) { records.push_back(record); });
  return records;
}

}  // namespace grove::testing
