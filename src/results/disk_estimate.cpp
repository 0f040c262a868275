#include "results/disk_estimate.h"

#include <cmath>

#include "store/levels.h"

namespace grove {
namespace {

// A Rice code of noise takes this much more than the bits of its range, with the cell's share of its chunk.
constexpr double excess_bits = 2;
// The marks that name missing sensors: for a segment in a round, and at most for a sensor with gaps.
constexpr double segment_mark_bytes = 0.25;
constexpr double sensor_mark_bytes = 0.75;

double bytes_for(double range) { return (std::log2(range + 1) + excess_bits) / 8; }

// A sum of noise varies by the root of its count. A lone reading is its own square and extremes.
double cell_bytes(const Metric& metric, double sensors, double rounds, bool has_gaps) {
  const double count = sensors * rounds;
  const double root = std::sqrt(count);
  const auto range = static_cast<double>(metric.steps);
  double bytes = bytes_for(root * range) + (count > 1 ? bytes_for(root * range * range) : 0);
  if (has_gaps) bytes += bytes_for(count);
  if (metric.has_extremes) bytes += 2 * (bytes_for(range) + bytes_for(sensors));
  if (!metric.bands.empty()) bytes += static_cast<double>(metric.bands.size() + 1) * bytes_for(root);
  return bytes;
}

// A counter's rises take at most as much as its readings. A load's summary has a peak of 64 bits, which is
// stored twice at level 1, and the wider circuits have fewer cells than the series together.
double summary_bytes(const Metric& metric, std::size_t level, double own_bytes) {
  constexpr double load_bytes = 16;
  if (metric.kind == MetricKind::counter) return own_bytes;
  return metric.kind == MetricKind::additive && level > 0 ? (level == 1 ? 2 : 1) * load_bytes : 0;
}

}  // namespace

DiskEstimate estimate_disk(const Campus& campus, bool per_sensor) {
  const store::Levels levels({0, campus.round_period});
  const double rounds = store::day / static_cast<double>(campus.round_period);
  DiskEstimate estimate;
  estimate.tidy = estimate.untidy = rounds * segment_mark_bytes * static_cast<double>(campus.segments.size());
  for (const Series& series : campus.series) {
    if (series.sensor_count == 0) continue;
    estimate.untidy += rounds * sensor_mark_bytes * series.sensor_count;
    for (std::size_t level = 0; level < levels.count(); ++level) {
      const double slots = store::day / static_cast<double>(levels.length(level));
      const auto bytes = [&](bool has_gaps) {
        const Metric& metric = campus.metrics[series.metric];
        const double copies = per_sensor ? series.sensor_count : 1;
        const double own = cell_bytes(metric, series.sensor_count / copies, rounds / slots, has_gaps);
        return slots * copies * (own + summary_bytes(metric, level, own));
      };
      estimate.tidy += bytes(false);
      estimate.untidy += bytes(true);
      if (levels.resolutions_served(level) > 1) estimate.minutes += bytes(false);
      if (levels.resolutions_served(level) > 2) estimate.hours += bytes(false);
    }
  }
  return estimate;
}

}  // namespace grove
