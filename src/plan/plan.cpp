#include "plan/plan.h"

#include <algorithm>

#include "plan/trees.h"

namespace grove {

LinkRates stated_rates(const Campus& campus) {
  LinkRates rates(campus.links.size());
  std::ranges::transform(campus.links, rates.begin(), &Link::mbps);
  return rates;
}

Plan make_plan(const Campus& campus, const LinkRates& rates) {
  const planning::Network network(campus, rates);
  const planning::UpArcs up = quickest_tree(network);
  const std::vector<double> bits = bits_sent(network, up);
  Plan plan{network.segment_limit, {{1, std::vector(up.size(), no_node)}}, network.home};
  for (NodeId node = 0; node < up.size(); ++node) {
    if (up[node] == planning::no_arc) continue;
    plan.trees[0].parent[node] = network.arcs[up[node]].to;
    plan.rounds_per_s = std::min(plan.rounds_per_s, network.arcs[up[node]].bits_per_s / bits[node]);
  }
  if (plan.rounds_per_s == planning::unlimited) plan.rounds_per_s = 1000;
  return plan;
}

Plan repair_plan(const Campus& campus, const LinkRates& rates, const Plan& /*previous*/) {
  return make_plan(campus, rates);
}

}  // namespace grove
