#pragma once

#include <cstdint>

#include "base/units.h"

namespace grove {

struct SourceSensor {
  SensorId id = 0;
  SeriesId series = 0;
  std::uint64_t steps = 0;
};

// Stands in a round's readings for a sensor that skips it.
inline constexpr std::uint64_t no_reading = ~std::uint64_t{0};

}  // namespace grove
