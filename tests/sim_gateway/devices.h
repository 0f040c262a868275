#pragma once

#include "sim_gateway/edge_node.h"
#include "sim_gateway/logger.h"

namespace grove::sim {

// The sensors of the gateways' segments, each with its habits and its way to the gateways.
class Devices {
 public:
  // Keeps the references. The broker may be null.
  Devices(Stage& stage, Diary& diary, std::deque<GatewayNode>& gateways, BrokerNode* broker,
          Micros longest_flush);

  // Each reports at most once a round. Requires the diary's clock.
  void start();
  // None dies or straggles from now on, and the loggers hurry.
  void calm_down();
  void stop() { is_stopped_ = true; }
  // Everything from before this time that still can be answered has been.
  bool have_answers_before(Micros time) const;

 private:
  struct Device {
    SensorDiary* diary = nullptr;
    Logger* logger = nullptr;  // Or else it publishes.
    std::uint64_t reports_one_in = 1;
    Micros longest_delay = 0;
    bool has_faults = false;
    bool has_mapped_will = false;
  };

  void follow_campus();
  void add_device(SensorDiary& sensor);
  void run_round(Round round);
  void act(const Device& device, Micros time);
  void send(const Device& device, Utterance& said);

  Stage& stage_;
  Random& random_;
  Diary& diary_;
  BrokerNode* broker_;
  std::deque<Logger> loggers_;
  std::deque<Device> devices_;
  std::optional<EdgeNode> edge_;
  std::size_t known_ids_ = 0;
  std::size_t stragglers_ = 0;
  bool is_calm_ = false;
  bool is_stopped_ = false;
};

}  // namespace grove::sim
