#include "planner/paths.h"

#include <algorithm>

namespace grove {

bool depends_on(const Campus& campus, const Plan& plan, SegmentId segment, NodeId relay) {
  const std::vector<NodeId>& relays = campus.segments[segment].relays;
  bool depends = !relays.empty() && relays.front() == relay;
  for_each_hop(plan, segment, [&](const Tree&, NodeId node, NodeId) { depends |= node == relay; });
  return depends;
}

NodeId busiest_relay(const Campus& campus, const Plan& plan) {
  std::vector<double> readings(campus.nodes.size());
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    for_each_hop(plan, segment, [&](const Tree& tree, NodeId node, NodeId) {
      readings[node] += tree.share * campus.segments[segment].sensors.size();
    });
  }
  return static_cast<NodeId>(std::max_element(readings.begin() + 1, readings.end()) - readings.begin());
}

}  // namespace grove
