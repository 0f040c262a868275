#include "lab/generate/scale_to_bound.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "model/campus/limits.h"
#include "planner/bound.h"

namespace grove {
namespace {

constexpr double segment_headroom = 1.25;

}  // namespace

void scale_to_bound(CampusFile& file, double rounds_per_s) {
  Campus campus = build_campus(file);
  for (SegmentId id = 0; id < campus.segments.size(); ++id) {
    double bits_per_round = 0;
    for (const SensorId sensor : campus.segments[id].sensors) {
      bits_per_round += 8 * std::ceil(std::bit_width(campus.metric_of(sensor).steps) / 8.0);
    }
    double& mbps = file.segments[id].mbps;
    mbps = std::max(mbps, std::ceil(bits_per_round * rounds_per_s * segment_headroom / 1e6));
    campus.segments[id].mbps = max_mbps;
  }
  const double factor = rounds_per_s / flow_bound(campus, stated_rates(campus)).rounds_per_s;
  // Whole bits a second, which keeps the file readable.
  for (CampusFile::LinkEntry& link : file.links) link.mbps = std::ceil(link.mbps * factor * 1e6) / 1e6;
}

}  // namespace grove
