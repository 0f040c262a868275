#include "fixtures.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <set>

namespace grove::plan_test {

Campus bare_campus(NodeId relays, std::vector<Link> links) {
  Campus campus;
  campus.metrics.push_back({.name = "temperature", .steps = 10'000});
  campus.nodes.push_back({"collector"});
  for (NodeId relay = 1; relay <= relays; ++relay) campus.nodes.push_back({fmt::format("r{}", relay)});
  campus.links = std::move(links);
  return campus;
}

void add_segment(Campus& campus, std::vector<NodeId> relays, SeriesId series, std::uint32_t sensors,
                 double mbps) {
  while (series >= campus.series.size()) campus.series.push_back({});
  campus.series[series].sensor_count += sensors;
  Segment segment{.relays = std::move(relays), .mbps = mbps};
  while (segment.sensors.size() < sensors) {
    segment.sensors.push_back(campus.sensors.size());
    campus.sensors.push_back({.series = series, .segment = static_cast<SegmentId>(campus.segments.size())});
  }
  campus.segments.push_back(std::move(segment));
}

Campus random_campus(std::uint32_t seed, NodeId most_relays) {
  std::mt19937 dice(seed);
  const auto below = [&](std::uint32_t end) { return static_cast<std::uint32_t>(dice() % end); };
  const NodeId relays = 2 + below(most_relays - 1);
  Campus campus = bare_campus(relays, {});
  std::set<std::pair<NodeId, NodeId>> joined;
  const auto link = [&](NodeId a, NodeId b) {
    constexpr double speeds[] = {0.1, 0.1, 0.2, 0.35, 1, 1, 10};
    if (a != b && joined.insert(std::minmax(a, b)).second) campus.links.push_back({a, b, speeds[below(7)]});
  };
  enum Shape : std::uint8_t { chain, ring, sparse_mesh, dense_mesh };
  const std::uint32_t shape = below(4);
  for (NodeId relay = 1; relay <= relays; ++relay) link(relay, shape <= ring ? relay - 1 : below(relay));
  if (shape == ring) link(relays, collector_node);
  const std::uint32_t extra_links = shape == dense_mesh    ? 2 * relays
                                    : shape == sparse_mesh ? relays
                                                           : below(3);
  for (std::uint32_t added = 0; added < extra_links; ++added) link(below(relays + 1), 1 + below(relays));

  const std::uint32_t series = 1 + below(6);
  for (std::uint32_t segments = 1 + below(3 * relays); segments > 0; --segments) {
    std::vector<NodeId> homes{1 + below(relays)};
    if (below(2) == 0) homes.push_back(homes[0] % relays + 1);
    add_segment(campus, homes, below(series), 1 + below(300), below(40) == 0 ? 1 : 1000);
  }
  return campus;
}

}  // namespace grove::plan_test
