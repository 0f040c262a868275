#include "model/campus/series_runs.h"

namespace grove {

SeriesRuns series_runs(const Campus& campus) {
  SeriesRuns runs;
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    for (const SensorId id : campus.segments[segment].sensors) {
      const SeriesId series = campus.sensors[id].series;
      if (runs.empty() || runs.back().end != id || runs.back().series != series ||
          runs.back().segment != segment)
        runs.push_back({id, id, series, segment});
      ++runs.back().end;
    }
  }
  return runs;
}

}  // namespace grove
