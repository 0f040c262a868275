#include "admin/provision/topology.h"

#include <fmt/format.h>

namespace grove::admin {

std::string replica_name(const Campus& campus, unsigned number) {
  return fmt::format("{}-{}", campus.nodes[collector_node].name, number);
}

Topology::Topology(Campus campus, unsigned replica_count)
    : campus_(std::move(campus)), replica_count_(replica_count) {
  add_members();
  add_wires();
  for (const Node& node : campus_.nodes) {
    if (node.key_generation != 0) key_generations_[{Peer::Role::relay, node.name}] = node.key_generation;
  }
  for (const Segment& segment : campus_.segments) {
    if (segment.key_generation != 0) key_generations_[source_peer(segment)] = segment.key_generation;
  }
  for (unsigned number = 1; number <= campus_.replica_key_generations.size(); ++number)
    key_generations_[replica_peer(number)] = campus_.replica_key_generations[number - 1];
}

bool Topology::is_new_since(const Topology& earlier, const Peer& peer) const {
  return !earlier.member_index_.contains(peer) ||
         (peer.role == Peer::Role::relay && key_generation(peer) != earlier.key_generation(peer));
}

std::uint32_t Topology::key_generation(const Peer& peer) const {
  const auto found = key_generations_.find(peer);
  return found == key_generations_.end() ? 0 : found->second;
}

std::vector<Peer> Topology::key_holders() const {
  std::vector<Peer> peers;
  std::ranges::transform(members_, std::back_inserter(peers), &Member::peer);
  for (const Segment& segment : campus_.segments) {
    if (!segment.relays.empty()) peers.push_back(source_peer(segment));
  }
  return peers;
}

void Topology::add_members() {
  for (unsigned number = 1; number <= replica_count_; ++number) {
    members_.push_back({replica_name(campus_, number), replica_peer(number), collector_node, number});
  }
  for (NodeId id = collector_node + 1; id < campus_.nodes.size(); ++id) {
    const Node& node = campus_.nodes[id];
    if (!node.retired) members_.push_back({node.name, {Peer::Role::relay, node.name}, id});
  }
  for (std::size_t index = 0; index < members_.size(); ++index) member_index_[members_[index].peer] = index;
  for (unsigned index = 0; index < replica_count_; ++index) {
    if (member_index_.contains({Peer::Role::relay, members_[index].name})) {
      throw UserError(
          fmt::format("the relay \"{}\" has the name of one of the collector's replicas: rename it",
                      members_[index].name));
    }
  }
}

std::vector<Peer> Topology::peers_at(NodeId node) const {
  if (node != collector_node) return {{Peer::Role::relay, campus_.nodes[node].name}};
  std::vector<Peer> replicas;
  for (unsigned number = 1; number <= replica_count_; ++number) replicas.push_back(replica_peer(number));
  return replicas;
}

void Topology::add_wires() {
  for (const Link& link : campus_.links) {
    const auto [low, high] = std::minmax(link.a, link.b);
    wires_.push_back({fmt::format("link {} {}", high, low), peers_at(high).front(), peers_at(low),
                      campus_.nodes[low].name, link.mbps});
  }
  for (SegmentId id = 0; id < campus_.segments.size(); ++id) {
    const Segment& segment = campus_.segments[id];
    if (segment.relays.empty()) continue;
    Wire wire{fmt::format("segment {}", id),
              source_peer(segment),
              {},
              campus_.nodes[segment.relays[0]].name,
              segment.mbps};
    for (const NodeId relay : segment.relays) wire.listeners.push_back(peers_at(relay).front());
    wires_.push_back(std::move(wire));
  }
  for (unsigned from = 1; from <= replica_count_; ++from) {
    for (unsigned to = 1; to <= replica_count_; ++to) {
      if (from == to) continue;
      wires_.push_back({fmt::format("replicas {} {}", from, to), replica_peer(from), {replica_peer(to)}});
    }
  }
}

}  // namespace grove::admin
