#pragma once

#include "base/codec.h"

namespace grove {

// A late reading from before an edit belongs in the series that its sensor had then. So these sensors' late
// readings for rounds before `before` count under former ids. The ids of both follow one another.
struct FormerPlace {
  SensorId first_sensor = 0;
  std::uint32_t count = 0;
  Round before = 0;
  SensorId first_former = 0;
  SeriesId series = 0;

  GROVE_FIELDS(first_sensor, count, before, first_former, series)
};

}  // namespace grove
