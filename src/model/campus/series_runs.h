#pragma once

#include <vector>

#include "model/campus/campus.h"

namespace grove {

// Sensors in service with neighbouring ids, of one series and on one segment.
struct SeriesRun {
  SensorId first = 0;
  SensorId end = 0;
  SeriesId series = 0;
  SegmentId segment = 0;

  SensorId size() const { return end - first; }
};
using SeriesRuns = std::vector<SeriesRun>;

// In order of segment, and then of id. It takes a look at every sensor, so that later walks need not.
SeriesRuns series_runs(const Campus& campus);

}  // namespace grove
