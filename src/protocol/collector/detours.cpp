#include "protocol/collector/detours.h"

namespace grove {

void Detours::on_plan(const Plan& plan) {
  if (plan.trees.empty()) return;
  const std::vector<NodeId>& parents = plan.trees.front().parent;
  const auto is_lost = [&](NodeId relay) { return relay < parents.size() && parents[relay] == no_node; };
  std::erase_if(by_relay_, [&](const auto& item) { return !is_lost(item.first); });
  for (const Tree& tree : last_.trees) {
    for (SegmentId segment = 0; segment < last_.home.size(); ++segment) {
      if (last_.home[segment] == no_node) continue;
      for (NodeId relay = tree.parent[last_.home[segment]]; relay != collector_node && relay != no_node;
           relay = tree.parent[relay]) {
        if (is_lost(relay)) by_relay_[relay].insert(segment);
      }
    }
  }
  last_ = plan;
}

}  // namespace grove
