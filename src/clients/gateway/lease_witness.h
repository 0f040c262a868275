#pragma once

#include <functional>
#include <set>
#include <string>
#include <thread>

#include "io/deploy/deployment.h"

namespace grove::gateway {

// Asks the collector's API which binding leases stand, since that may be in reach when the relays are not.
// It asks twice a second, on a thread of its own.
class LeaseWitness {
 public:
  using Leases = std::set<std::pair<std::string, std::uint64_t>>;  // Each a segment and an incarnation.

  struct Answer {
    Leases leases;
    Micros unix_time = 0;  // The leader's.
  };

  // Calls `on_answer` from that thread, whenever the leader has answered.
  LeaseWitness(Deployment deployment, std::function<void(const Answer&)> on_answer);

 private:
  std::jthread thread_;
};

}  // namespace grove::gateway
