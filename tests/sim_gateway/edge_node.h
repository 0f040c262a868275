#pragma once

#include "sim_gateway/broker_node.h"

namespace grove::sim {

// The next of a sensor's values, none of which comes twice.
Utterance& say(SensorDiary& sensor, Utterance::Kind kind, Micros time);

// A Sparkplug node whose data has only aliases, which each birth deals anew.
class EdgeNode {
 public:
  EdgeNode(Stage& stage, BrokerNode& broker, std::vector<SensorDiary*> sensors);

  // Sends at most one message.
  void act(Micros time, bool may_die);

 private:
  enum class Type : std::uint8_t { birth, data, death };

  void publish(Type type, Micros time);

  Random& random_;
  BrokerNode& broker_;
  std::vector<SensorDiary*> sensors_;  // By alias.
  bool is_at_qos_0_;
  std::uint64_t lifetime_;  // In rounds, on average.
  bool is_alive_ = false;
  bool owes_birth_ = false;
  Micros born_at_ = 0;
  std::shared_ptr<bool> birth_is_answered_;
  std::uint64_t session_ = 0;
  std::uint64_t sequence_ = 0;
};

}  // namespace grove::sim
