#pragma once

#include "sim_gateway/edge_node.h"
#include "sim_gateway/logger.h"

namespace grove::sim {

// The sensors of the gateways' segments, each with its habits and its way to the gateways.
class Devices {
 public:
  // Keeps the references. Each device reports at most once a round, from the next on.
  Devices(Scene& scene, std::deque<Gateway>& gateways);

  // None dies or straggles from now on, and all hurry.
  void calm_down();
  // Each reports in every round, so that a gateway's silence is its own.
  void set_busy(bool is_busy) { is_busy_ = is_busy; }
  void stop() { is_stopped_ = true; }

 private:
  struct Device {
    Logger* logger = nullptr;  // Or else it publishes.
    std::uint64_t reports_one_in = 1;
    Micros longest_delay = 0;
    Micros lead = 0;  // Of its clock.
    Micros dead_until = 0;
    bool has_faults = false;
    bool has_mapped_will = false;
  };

  Device random_device(const std::string& name);
  // The one that the operator has pointed the sensor's device at.
  BrokerNode& broker_of(const std::string& name);
  void run_round(Round round);
  void act(const std::string& name, Device& device, Micros time);
  void send(const std::string& name, const Device& device, Micros time);
  void send_end(const std::string& name, const Device& device, Micros time);

  Scene& scene_;
  Random& random_ = scene_.random;
  std::deque<Gateway>& gateways_;
  std::deque<Logger> loggers_;
  std::map<std::string, Device> devices_;
  std::optional<EdgeNode> edge_;
  bool is_calm_ = false;
  bool is_busy_ = false;
  bool is_stopped_ = false;
};

}  // namespace grove::sim
