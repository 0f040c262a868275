#pragma once

#include "sim/world.h"

namespace grove::sim {

// Draws faults, each of which undoes itself later. It stays inside what Grove promises to survive:
// one replica at a time loses its disk, and never the only one.
class Faults {
 public:
  Faults(World& world, std::uint64_t end_tick) : world_(world), random_(world.random), end_tick_(end_tick) {}

  void strike();
  // Undoing is left to World::heal from here on.
  void stop() { stopped_ = true; }

 private:
  void later(std::function<void()> action) { later(outage(), std::move(action)); }
  void later(Micros delay, std::function<void()> action);
  Micros outage();
  template <class Nodes>
  auto& any(Nodes& nodes) {
    return nodes[random_.below(nodes.size())];
  }
  ReplicaNode& any_replica();
  Host& any_host();

  template <class Node, class... Cause>
  void crash(Node& node, Micros down_time, Cause... cause);
  void pause(Host& host);
  void cut_off(const Peer& peer, bool inbound, bool outbound, Micros time);
  void cut(const std::vector<Network::Path*>& paths, Micros time);
  void spoil_path();
  void lose_disk(ReplicaNode& replica);
  void ambush_with_old_disk();
  void start_twin();
  bool all_caught_up() const { return std::ranges::all_of(world_.replicas, &ReplicaNode::caught_up); }

  World& world_;
  Random& random_;
  std::uint64_t end_tick_;
  std::map<const ReplicaNode*, testing::MemoryStorage> old_disks_;
  bool stopped_ = false;
};

}  // namespace grove::sim
