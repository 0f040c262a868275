#include "protocol/mesh/neighbour.h"

#include "model/campus/campus.h"

namespace grove {

std::vector<Neighbour> neighbours_of(const Campus& campus, NodeId node, unsigned replica_count) {
  std::vector<Neighbour> neighbours;
  for (const Link& link : campus.links) {
    if (link.a != node && link.b != node) continue;
    const NodeId other = link.a == node ? link.b : link.a;
    if (other != collector_node) {
      neighbours.push_back({other, {Peer::Role::relay, campus.nodes[other].name}, link.mbps});
      continue;
    }
    for (unsigned replica = 1; replica <= replica_count; ++replica) {
      neighbours.push_back({other, {Peer::Role::replica, std::to_string(replica)}, link.mbps});
    }
  }
  return neighbours;
}

}  // namespace grove
