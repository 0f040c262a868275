#pragma once

#include "planner/flow.h"
#include "planner/network.h"

namespace grove::planning {

// Relays whose links to the rest must carry one record of each of their series in every round.
struct Cut {
  NodeSet relays;
  double rounds_per_s = unlimited;  // No plan is faster.
  bool is_bound = false;            // Whether the flow model is known to allow that rate on links.
};

// The tightest cut that a few maximum flows find in `max_work` steps. It has no relays if nothing is sent.
// Given time, it is the bound whenever all series have the same homes, or one home each.
Cut tight_cut(const Network& network, std::size_t max_work);

// The classes that have a home among `relays`, in increasing order.
std::vector<std::uint32_t> classes_within(const Network& network, const NodeSet& relays);

}  // namespace grove::planning
