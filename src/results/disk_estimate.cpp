#include "results/disk_estimate.h"

#include <cmath>
#include <map>
#include <set>

#include "io/storage/format.h"
#include "results/summaries.h"

namespace grove {
namespace {

constexpr double entry_header_bytes = storage::record_header_bytes + 14;
constexpr double partial_header_bytes = 6;
// The parts of a round that arrive together share an entry.
constexpr double max_entries_per_round = 4;

// A sum and a sum of squares of so many readings, each in the bits of its whole range.
double sums_bytes(double count, std::uint64_t steps) {
  const auto range = static_cast<double>(steps);
  return (std::log2(count * range + 1) + (count > 1 ? std::log2(count * range * range + 1) : 0)) / 8;
}

std::uint64_t steps_of(const Campus& campus, SeriesId series) {
  return campus.metrics[campus.series[series].metric].steps;
}

// Two readings and two sensors. A lone reading is its own extremes.
double extremes_bytes(const Campus& campus, SeriesId series, double count) {
  if (count <= 1 || !campus.metrics[campus.series[series].metric].has_extremes) return 0;
  const auto range = static_cast<double>(steps_of(campus, series));
  return 2 * (std::log2(range + 1) + std::log2(static_cast<double>(campus.sensors.size()))) / 8;
}

// The log holds a partial from each of the collector's children, with a record for each series behind it.
double log_bytes_per_round(const Campus& campus, const Plan& plan, const Tree& tree) {
  std::map<std::pair<NodeId, SeriesId>, double> counts;
  std::set<NodeId> children;
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    NodeId child = plan.home[segment];
    while (child != no_node && tree.parent[child] != collector_node) child = tree.parent[child];
    if (child == no_node) continue;
    children.insert(child);
    for (const SensorId sensor : campus.segments[segment].sensors)
      ++counts[{child, campus.sensors[sensor].series}];
  }
  const auto partials = static_cast<double>(children.size());
  double bytes =
      std::min(partials, max_entries_per_round) * entry_header_bytes + partials * partial_header_bytes;
  for (const auto& [part, count] : counts)
    bytes += sums_bytes(count, steps_of(campus, part.second)) + extremes_bytes(campus, part.second, count);
  return bytes;
}

double summary_bytes(const Campus& campus, double rounds) {
  double bytes = 0;
  for (SeriesId series = 0; series < campus.series.size(); ++series) {
    const double count = rounds * campus.series[series].sensor_count;
    bytes += std::ceil(std::log2(count + 1) / 8) + std::ceil(sums_bytes(count, steps_of(campus, series))) +
             std::ceil(extremes_bytes(campus, series, count));
  }
  return bytes;
}

}  // namespace

double estimate_bytes_per_day(const Campus& campus, const Plan& plan) {
  const auto day = static_cast<double>(summary_lengths.back());
  const auto period = static_cast<double>(campus.round_period);
  double bytes = 0;
  for (const Tree& tree : plan.trees)
    bytes += tree.share * day / period * log_bytes_per_round(campus, plan, tree);
  for (const Micros length : summary_lengths) {
    const double rounds = static_cast<double>(length) / period;
    if (rounds >= Summaries::min_rounds_per_summary)
      bytes += day / static_cast<double>(length) * summary_bytes(campus, rounds);
  }
  return bytes;
}

}  // namespace grove
