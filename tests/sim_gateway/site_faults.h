#pragma once

#include "sim_gateway/operator.h"

namespace grove::sim {

// Draws faults and the operator's deeds. Each fault undoes itself later. One disk at a time goes back, and
// never the only copy.
class SiteFaults {
 public:
  // Keeps the references.
  SiteFaults(Scene& scene, Operator& person, std::deque<Gateway>& gateways);
  SiteFaults(const SiteFaults&) = delete;

  void strike();
  // One from which a pair must recover by itself, though it lasts this long.
  void strike_down(GatewayMachine& machine, Micros duration);
  Micros over_at() const { return over_at_; }
  bool are_over() const { return world_.network.now() > over_at_; }

 private:
  using Fault = std::function<void(GatewayMachine&, Micros duration)>;

  std::vector<Fault> faults_of_machines();
  std::vector<Fault> faults_of_campus();
  std::vector<Fault> deeds();
  void later(Micros delay, std::function<void()> action);
  // False if its process does not run.
  bool keep_away(GatewayMachine& machine, Micros duration, std::string_view why, bool ends_process = true);
  void cut(std::vector<Network::Path*> paths, Micros duration);
  void cut_uplink(GatewayMachine& machine, Micros duration);
  void cut_from_hosts(GatewayMachine& machine, Micros duration, bool both_ways);
  void lose_disk(GatewayMachine& machine, Micros duration);
  void fill_disk(GatewayMachine& machine, Micros duration);
  template <class Node>
  void crash(Node& node, Micros duration);

  Scene& scene_;
  World& world_ = scene_.world;
  Random& random_ = scene_.random;
  Operator& operator_;
  std::deque<Gateway>& gateways_;
  const bool has_long_faults_ = !scene_.is_plain && random_.one_in(4);
  std::vector<Fault> faults_;
  std::map<std::string, SpoolDisk> old_disks_;
  Micros over_at_ = 0;
};

}  // namespace grove::sim
