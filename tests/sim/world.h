#pragma once

#include <deque>
#include <optional>

#include "protocol/relay/relay.h"
#include "sim/client.h"

namespace grove::sim {

struct RelayNode {
  RelayConfig config;
  Host& host;
  std::optional<Relay> relay;

  std::uint32_t lives = 0;

  void start() { host.start(relay.emplace(config, host, ++lives)); }
  void crash(bool peers_notice) {
    host.crash(peers_notice);
    relay.reset();
  }
};

LinkRates rates_without(const Campus& campus, std::initializer_list<NodeId> lost);

// A whole deployment of the real state machines, all running, with no sources yet.
struct World : Stage {
  World(std::uint64_t seed, Campus campus_file, std::uint32_t replica_count, Micros link_delay);

  // Every path at its stated rate and uncut, and every node up, running, quick and with room on its disk.
  void heal();
  // Of the highest term, if a deposed one has yet to hear of it.
  ReplicaNode* leader();
  // Its relays still reach it, so a leader is deposed with all of its links up.
  void cut_from_replicas(const ReplicaNode& replica, bool cut);
  // Both ways, between two hosts or on all the paths of one.
  void set_loss(const Host& one, const Host& other, std::uint64_t one_in);
  void set_loss(const Host& host, std::uint64_t one_in);
  // What the leader's plan would carry without these relays, once it is mended.
  double rounds_per_s_without(std::initializer_list<NodeId> lost);

  Micros delay;
  Workload workload;
  std::deque<ReplicaNode> replicas;
  std::deque<RelayNode> relays;
  std::deque<Client> clients;

 private:
  void add_new_relays();
  void hand_out_settings();
  void compare_replicas();
  void lay_paths(const RelayNode& node);
};

}  // namespace grove::sim
