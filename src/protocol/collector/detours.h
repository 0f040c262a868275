#pragma once

#include <map>
#include <set>

#include "planner/plan.h"

namespace grove {

// For each relay that has lost its path, the segments of other relays whose readings passed it until then.
// Only the plan before the failure can tell, so a replica that has not applied that one knows of none.
class Detours {
 public:
  using ByRelay = std::map<NodeId, std::set<SegmentId>>;

  void on_plan(const Plan& plan);
  const ByRelay& by_relay() const { return by_relay_; }

 private:
  Plan last_;
  ByRelay by_relay_;
};

}  // namespace grove
