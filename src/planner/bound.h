#pragma once

#include <cstdint>
#include <vector>

#include "planner/plan.h"

namespace grove {

struct LimitingLink {
  std::uint32_t link = 0;  // An index into campus.links.
  NodeId from = 0;         // The direction that is full.
  NodeId to = 0;
};

// The highest rate that the flow model allows, whatever the routing.
struct Bound {
  double rounds_per_s = 0;  // Never below the true value. idle_rounds_per_s if no sensor has a path.

  // A rate that the model is proven to allow. Within 0.1% of rounds_per_s, unless the campus exhausted the
  // solver's effort.
  double proven_rounds_per_s = 0;

  // The bound cannot rise unless one of these gets faster or a new path avoids them. Others may be as tight.
  std::vector<LimitingLink> links;
  std::vector<SegmentId> segments;

  bool tight() const;  // Whether the two rates are within 0.5%.
};

// Any plan gives the same bound, and a better one gives it sooner. Milliseconds to seconds: keep it off the
// event loop.
Bound flow_bound(const Campus& campus, const LinkRates& rates, const Plan& start);

// Starts from make_plan().
Bound flow_bound(const Campus& campus, const LinkRates& rates);

}  // namespace grove
