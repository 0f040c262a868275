#pragma once

#include <functional>
#include <set>
#include <thread>

#include "io/deploy/deployment.h"

namespace grove::gateway {

// Asks the collector's API which binding leases stand, since that may be in reach when the relays are not.
// It asks twice a second, on a thread of its own.
class LeaseWitness {
 public:
  using Leases = std::set<std::pair<SegmentId, std::uint64_t>>;  // Each a segment and an incarnation.

  struct Answer {
    std::set<SegmentId> segments;  // That it speaks for.
    Leases leases;
    Micros unix_time = 0;  // The leader's.
  };

  // That thread calls `segments` for those to ask about, and `on_answer` whenever the leader has answered.
  LeaseWitness(Deployment deployment, std::function<std::set<SegmentId>()> segments,
               std::function<void(const Answer&)> on_answer);

 private:
  std::jthread thread_;
};

}  // namespace grove::gateway
