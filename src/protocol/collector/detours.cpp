#include "protocol/collector/detours.h"

#include "planner/paths.h"

namespace grove {

void Detours::on_plan(const Plan& plan) {
  if (plan.trees.empty()) return;
  const std::vector<NodeId>& parents = plan.trees.front().parent;
  const auto is_lost = [&](NodeId relay) { return relay < parents.size() && parents[relay] == no_node; };
  std::erase_if(by_relay_, [&](const auto& item) { return !is_lost(item.first); });
  for (SegmentId segment = 0; segment < last_.home.size(); ++segment) {
    for_each_hop(last_, segment, [&](const Tree&, NodeId, NodeId next) {
      if (next != collector_node && is_lost(next)) by_relay_[next].insert(segment);
    });
  }
  last_ = plan;
}

}  // namespace grove
