#include "sim/world.h"

namespace grove::sim {

World::World(std::uint64_t seed, Campus campus_file, std::uint32_t replica_count, Micros link_delay)
    : Stage(seed, std::move(campus_file)), delay(link_delay) {
  for (ReplicaId id = 1; id <= replica_count; ++id) replicas.emplace_back(*this, id, replica_count);
  for (NodeId id = 1; id < campus->nodes.size(); ++id) {
    relays.push_back({relay_config(*campus, id, replica_count),
                      network.add_host({Peer::Role::relay, campus->nodes[id].name})});
  }
  heal();
}

void World::heal() {
  for (auto& [ends, path] : network.paths()) {
    path.cut = false;
    path.delay = 100;
  }
  const auto set_path = [&](const Peer& a, const Peer& b, double mbps) {
    for (Network::Path* path : {&network.path(a, b), &network.path(b, a)}) {
      path->mbps = mbps;
      path->delay = delay;
    }
  };
  for (RelayNode& node : relays) {
    const Peer& self = node.host.identity();
    for (const Neighbour& neighbour : node.config.neighbours) set_path(self, neighbour.peer, neighbour.mbps);
    for (const ServedSegment& segment : node.config.segments)
      set_path(self, {Peer::Role::source, segment.name}, segment.mbps);
  }
  const auto revive = [](auto& nodes) {
    for (auto& node : nodes) {
      if (!node.host.up()) node.start();
      node.host.set_paused(false);
    }
  };
  revive(relays);
  revive(replicas);
  revive(clients);
  for (ReplicaNode& replica : replicas) replica.set_disk_full(false);
}

ReplicaNode* World::leader() {
  const auto found = std::ranges::find_if(replicas, &ReplicaNode::leads);
  return found == replicas.end() ? nullptr : &*found;
}

}  // namespace grove::sim
