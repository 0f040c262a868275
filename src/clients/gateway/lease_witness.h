#pragma once

#include <functional>
#include <set>
#include <string>
#include <thread>

#include "io/deploy/deployment.h"

namespace grove::gateway {

// Asks the collector's API whether a gateway's leases still stand, since that may be in reach when the relays
// are not. It asks on a thread of its own, until the leader has answered.
class LeaseWitness {
 public:
  using Leases = std::set<std::pair<std::string, std::uint64_t>>;  // Each a segment and an incarnation.

  // Calls `on_answer` from that thread, once at most.
  LeaseWitness(Deployment deployment, Leases leases, std::function<void(bool leases_stand)> on_answer);

 private:
  std::jthread thread_;
};

}  // namespace grove::gateway
