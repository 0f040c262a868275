#pragma once

#include "planner/plan.h"

namespace grove {

// Calls visit(tree, node, next hop) for each hop of the segment's readings.
template <class Visit>
void for_each_hop(const Plan& plan, SegmentId segment, Visit visit) {
  for (const Tree& tree : plan.trees) {
    for (NodeId node = plan.home[segment]; node != collector_node && node != no_node;
         node = tree.parent[node]) {
      visit(tree, node, tree.parent[node]);
    }
  }
}

// Whether the relay is the segment's own, or on its way in any tree.
bool depends_on(const Campus& campus, const Plan& plan, SegmentId segment, NodeId relay);
// The relay that the most readings cross.
NodeId busiest_relay(const Campus& campus, const Plan& plan);

}  // namespace grove
