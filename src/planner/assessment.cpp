#include "planner/assessment.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "model/campus/limits.h"
#include "model/campus/lookup.h"
#include "planner/packing.h"

namespace grove {
namespace {

NodeId node_named(const Campus& campus, const std::string& name) {
  const std::optional<NodeId> node = find_node(campus, name);
  if (!node) throw UserError(fmt::format("the campus has no relay named \"{}\"", name));
  return *node;
}

void change_link(Campus& campus, const WhatIf::LinkChange& change) {
  const NodeId a = node_named(campus, change.a);
  const NodeId b = node_named(campus, change.b);
  if (a == b) throw UserError(fmt::format("a link cannot join \"{}\" to itself", change.a));
  if (change.mbps != 0 && !(change.mbps >= min_mbps && change.mbps <= max_mbps)) {
    throw UserError(fmt::format("a link's rate must be 0, or from {} to {} Mbit/s, not {}", min_mbps,
                                max_mbps, change.mbps));
  }
  const auto link = std::ranges::find_if(
      campus.links, [&](const Link& known) { return std::minmax(known.a, known.b) == std::minmax(a, b); });
  if (link == campus.links.end()) {
    campus.links.push_back({a, b, change.mbps});
  } else {
    link->mbps = change.mbps;
  }
}

}  // namespace

Assessment assess(const Campus& campus, const LinkRates& rates) {
  Assessment found{make_plan(campus, rates)};
  found.bound = flow_bound(campus, rates, found.plan);
  found.single_tree_rounds_per_s = found.plan.trees.size() == 1
                                       ? found.plan.rounds_per_s
                                       : make_single_tree_plan(campus, rates).rounds_per_s;
  const planning::Network network(campus, rates);
  found.most_hops = depth(network, adopt(network, found.plan)).hops;
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    if (found.plan.home[segment] == no_node) found.sensors_cut_off += campus.segments[segment].sensors.size();
  }
  return found;
}

LinkRates suppose(Campus& campus, const WhatIf& changes) {
  for (const WhatIf::LinkChange& change : changes.links) change_link(campus, change);
  LinkRates rates = stated_rates(campus);
  for (const std::string& name : changes.without_relays) {
    const NodeId relay = node_named(campus, name);
    if (relay == collector_node) throw UserError(fmt::format("\"{}\" is the collector, not a relay", name));
    take_down(campus, relay, rates);
  }
  return rates;
}

}  // namespace grove
