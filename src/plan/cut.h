#pragma once

#include "plan/flow.h"
#include "plan/network.h"

namespace grove::planning {

// Relays whose links to the rest must carry one record of each of their series in every round.
struct Cut {
  NodeSet relays;
  double rounds_per_s = unlimited;  // No plan is faster.
};

// The tightest cut that a few maximum flows find. It has no relays if nothing is sent.
Cut tight_cut(const Network& network);

// Whether tight_cut() is the flow model's bound on links: all series have the same homes, or one home each.
bool cut_is_bound(const Network& network);

// The classes that have a home among `relays`, in increasing order.
std::vector<std::uint32_t> classes_within(const Network& network, const NodeSet& relays);

}  // namespace grove::planning
