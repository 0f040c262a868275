#include "sim/world.h"

namespace grove::sim {

LinkRates rates_without(const Campus& campus, std::initializer_list<NodeId> lost) {
  LinkRates rates;
  for (const Link& link : campus.links)
    rates.push_back(std::ranges::count(lost, link.a) + std::ranges::count(lost, link.b) > 0 ? 0 : link.mbps);
  return rates;
}

World::World(std::uint64_t seed, Campus campus_file, std::uint32_t replica_count, Micros link_delay)
    : Stage(seed, std::move(campus_file)), delay(link_delay) {
  for (ReplicaId id = 1; id <= replica_count; ++id) replicas.emplace_back(*this, id, replica_count);
  add_new_relays();
  on_campus_changed = [this] { hand_out_settings(); };
  heal();
  compare_replicas();
}

void World::compare_replicas() {
  network.after(500 * millisecond, [this] {
    for (ReplicaNode& replica : replicas) replica.compare_with(replicas);
    compare_replicas();
  });
}

void World::add_new_relays() {
  for (auto id = static_cast<NodeId>(relays.size() + 1); id < campus->nodes.size(); ++id) {
    relays.push_back({relay_config(*campus, id, replicas.size()),
                      network.add_host({Peer::Role::relay, campus->nodes[id].name})});
  }
}

// Each relay learns of an edit in its own time, so for a while neighbours disagree about their links.
void World::hand_out_settings() {
  const std::size_t known_relays = relays.size();
  add_new_relays();
  for (RelayNode& node : relays) {
    const bool is_new = node.config.id > known_relays;
    network.after(random.between(0, random.pick({5, 500})) * millisecond, [this, &node, is_new] {
      node.config = relay_config(*campus, node.config.id, replicas.size());
      lay_paths(node);
      if (is_new && !node.host.up()) node.start();
      if (node.host.up()) node.relay->reconfigure(node.config, network.now());
      node.host.wake();
    });
  }
}

void World::lay_paths(const RelayNode& node) {
  const auto lay = [&](const Peer& peer, double mbps) {
    const Peer& self = node.host.identity();
    for (Network::Path* path : {&network.path(self, peer), &network.path(peer, self)}) {
      path->mbps = mbps;
      path->delay = delay;
    }
  };
  for (const Neighbour& neighbour : node.config.neighbours) lay(neighbour.peer, neighbour.mbps);
  for (const ServedSegment& segment : node.config.segments)
    lay({Peer::Role::source, segment.name}, segment.mbps);
}

void World::heal() {
  for (auto& [ends, path] : network.paths()) {
    path.cut = false;
    path.loses_one_in = 0;
    path.delay = 100;
  }
  for (const RelayNode& node : relays) lay_paths(node);
  const auto revive = [](auto& nodes) {
    for (auto& node : nodes) {
      if (!node.host.up()) node.start();
      node.host.set_paused(false);
      node.host.set_stall(0);
    }
  };
  revive(relays);
  revive(replicas);
  revive(clients);
  for (ReplicaNode& replica : replicas) {
    replica.set_disk_full(false);
    replica.set_disk_delay(0);
  }
}

void World::set_loss(const Host& one, const Host& other, std::uint64_t one_in) {
  network.path(one.identity(), other.identity()).loses_one_in = one_in;
  network.path(other.identity(), one.identity()).loses_one_in = one_in;
}

void World::set_loss(const Host& host, std::uint64_t one_in) {
  for (auto& [ends, path] : network.paths()) {
    if (ends.first == host.identity() || ends.second == host.identity()) path.loses_one_in = one_in;
  }
}

double World::rounds_per_s_without(std::initializer_list<NodeId> lost) {
  return mend_plan(*campus, series_runs(*campus), rates_without(*campus, lost),
                   leader()->collector().ledger().plan())
      .rounds_per_s;
}

ReplicaNode* World::leader() {
  ReplicaNode& highest = *std::ranges::max_element(replicas, {}, &ReplicaNode::leading_term);
  return highest.leads() ? &highest : nullptr;
}

void World::cut_from_replicas(const ReplicaNode& replica, bool cut) {
  const Peer& self = replica.host.identity();
  for (const ReplicaNode& other : replicas) {
    if (&other == &replica) continue;
    const Peer& peer = other.host.identity();
    network.path(self, peer).cut = network.path(peer, self).cut = cut;
  }
  if (!cut) network.release_held();
}

}  // namespace grove::sim
