#pragma once

#include "sim_gateway/broker_node.h"

namespace grove::sim {

// A Sparkplug node whose data has only aliases, which each birth deals anew.
class EdgeNode {
 public:
  EdgeNode(Scene& scene, BrokerNode& broker, std::vector<std::string> sensors);

  // Sends at most one message.
  void act(Micros time, bool may_die);

 private:
  enum class Type : std::uint8_t { birth, data, death };

  void publish(Type type, Micros time);

  Scene& scene_;
  Random& random_ = scene_.random;
  BrokerNode& broker_;
  std::vector<std::string> sensors_;  // By alias.
  bool is_at_qos_0_;
  std::uint64_t lifetime_;  // In rounds, on average.
  bool is_alive_ = false;
  bool owes_birth_ = false;
  std::uint64_t session_ = 0;
  std::uint64_t sequence_ = 0;
};

}  // namespace grove::sim
