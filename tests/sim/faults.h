#pragma once

#include "model/campus/campus_file.h"
#include "sim/edits.h"
#include "sim/world.h"

namespace grove::sim {

// Draws faults, each of which undoes itself later. It stays inside what Grove promises to survive:
// one replica at a time loses its disk, and never the only one.
class Faults {
 public:
  Faults(World& world, const CampusFile& file, std::uint64_t end_tick)
      : world_(world), random_(world.random), end_tick_(end_tick), files_{{file.name, file}} {}

  void strike();
  void edit();
  // For long enough that the part is passed over.
  void slow_down();
  void cut_off(const Peer& peer, bool inbound, bool outbound, Micros time);
  // Each disk is put back to this copy of one, and the replicas restart.
  void restore(const testing::MemoryStorage& backup);
  // Only four replicas ride this out, and only once.
  void destroy_replica();
  // A source reports a few rounds far ahead, before `end`, and another then takes its sensors at the present.
  void leap_ahead(std::uint64_t end);
  // Undoing is left to World::heal from here on.
  void stop() { stopped_ = true; }

  std::function<std::string_view(CampusFile&, Random&)> editor = edit_campus;
  // Whether its new sensors get a source.
  std::function<bool(const Segment&)> has_plain_sources = [](const Segment&) { return true; };

 private:
  void later(std::function<void()> action) { later(outage(), std::move(action)); }
  void later(Micros delay, std::function<void()> action);
  Micros outage();
  template <class Nodes>
  auto& any(Nodes& nodes) {
    return random_.among(nodes);
  }
  ReplicaNode& any_replica();
  Host& any_host();

  template <class Node, class... Cause>
  void crash(Node& node, Micros down_time, Cause... cause);
  void pause(Host& host);
  void cut_from_replicas(ReplicaNode& replica);
  void cut(const std::vector<Network::Path*>& paths, Micros time);
  void spoil_path();
  void lose_disk(ReplicaNode& replica);
  void ambush_with_old_disk();
  void drop_out_once_recovered(ReplicaNode& witness, unsigned looks_left);
  void start_twin();
  std::vector<SensorId> sensors_for_twin_of(const Client& original);
  void serve_new_sensors(std::uint32_t version);
  void cut_logs();
  bool all_caught_up() const { return std::ranges::all_of(world_.replicas, &ReplicaNode::caught_up); }

  World& world_;
  Random& random_;
  std::uint64_t end_tick_;
  std::map<const ReplicaNode*, testing::MemoryStorage> old_disks_;
  std::map<std::string, CampusFile> files_;  // By the campus name, which each edit changes.
  std::uint64_t disks_lost_ = 0;
  bool stopped_ = false;
};

}  // namespace grove::sim
