#pragma once

#include "sim/faults.h"
#include "sim_gateway/gateway_node.h"
#include "sim_gateway/upset_watch.h"

namespace grove::sim {

// What befalls the gateways and their broker, and what their operator does. Each undoes itself later.
class SiteFaults {
 public:
  // Keeps the references. The broker may be null.
  SiteFaults(World& world, Faults& faults, Diary& diary, UpsetWatch& watch, std::deque<GatewayNode>& gateways,
             BrokerNode* broker)
      : world_(world),
        random_(world.random),
        faults_(faults),
        diary_(diary),
        watch_(watch),
        gateways_(gateways),
        broker_(broker) {}

  void strike();
  // These wait for a good moment, and give up at `deadline`. Plain sources would not outlive a restore.
  void back_up_and_restore(Micros deadline);

  // They would be a dead majority. True once none is left.
  bool try_to_retire_plain_sensors();
  void note_last_retirement();

  bool are_over() const { return unfinished_ == 0; }
  bool has_retired(const GatewayNode& gateway) const { return retired_.contains(&gateway); }

 private:
  Micros outage();
  void later(Micros delay, std::function<void()> action);
  void once(const std::function<bool()>& has_come, const std::function<void()>& action);
  // Nothing else befalls the gateway until the action has been taken.
  void occupy(GatewayNode& gateway, const std::function<bool()>& has_come, Micros delay,
              const std::function<void()>& action);
  void send_away(GatewayNode& gateway, bool hands_over);
  void retire(GatewayNode& gateway);
  // True once nothing of the kind is left.
  bool try_to_retire(const std::function<bool(const Lease&)>& is_meant);
  void restore(const testing::MemoryStorage& backup, const Auditor& auditor);
  bool try_to_apply_again();

  World& world_;
  Random& random_;
  Faults& faults_;
  Diary& diary_;
  UpsetWatch& watch_;
  std::deque<GatewayNode>& gateways_;
  BrokerNode* broker_;
  std::set<const GatewayNode*> occupied_;
  std::set<const GatewayNode*> retired_;
  std::set<std::pair<Term, std::uint64_t>> retirements_;  // The tokens for which each leader has been asked.
  std::size_t unfinished_ = 0;
};

}  // namespace grove::sim
