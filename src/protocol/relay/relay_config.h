#pragma once

#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/mesh/neighbour.h"

namespace grove {

struct Campus;

struct ServedSegment {
  SegmentId id = 0;
  std::string name;
  double mbps = 0;
  std::uint32_t sensor_count = 0;
};

// All that a relay knows of the campus, so its memory does not grow with the campus.
struct RelayConfig {
  NodeId id = 0;
  std::vector<Neighbour> neighbours;
  std::vector<ServedSegment> segments;  // Those that list this relay, as home or for failover.
};

RelayConfig relay_config(const Campus& campus, NodeId relay, unsigned replica_count);

}  // namespace grove
