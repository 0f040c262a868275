#pragma once

#include <vector>

#include "base/machine.h"

namespace grove {

struct Campus;

// The far end of a link. The collector appears once for each replica.
// Of two neighbours the one with the higher id dials, so replicas dial no relay.
struct Neighbour {
  NodeId id = 0;
  Peer peer;
  double mbps = 0;

  bool operator==(const Neighbour&) const = default;
};

std::vector<Neighbour> neighbours_of(const Campus& campus, NodeId node, unsigned replica_count);

}  // namespace grove
