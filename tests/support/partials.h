#pragma once

#include "model/moments/partial.h"

namespace grove::testing {

// Sensors of series 0 that each read `value` in every round.
inline Partial uniform_partial(const SensorSet& sensors, RoundRange rounds, std::uint64_t incarnation = 1,
                               std::uint64_t value = 7, std::uint64_t steps = 100) {
  const std::uint32_t count = sensors.size();
  Partial partial{rounds, make_cover(sensors, incarnation * count, {{0, count, steps}})};
  pack_records(partial, [&](std::size_t /*series*/, std::uint32_t /*offset*/) {
    return Record{count, Uint128{count} * value, Uint128{count} * value * value};
  });
  return partial;
}

inline SensorSet sensor_range(SensorId first, SensorId end) {
  SensorSet set;
  set.append({first, end});
  return set;
}

}  // namespace grove::testing
