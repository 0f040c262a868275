#pragma once

#include <span>
#include <vector>

#include "planner/network.h"

namespace grove::planning {

struct PathTree {
  UpArcs up;
  std::vector<double> distance;  // By node.
};

// Every relay's cheapest path to the collector. `cost` is by arc, and not negative.
PathTree cheapest_paths(const Network& network, std::span<const double> cost);

// The tree that grows from the collector by the cheapest arc each time. It heeds no cost beyond a relay's
// parent, as suits data that merges there.
UpArcs cheapest_arcs(const Network& network, std::span<const double> cost);

// The tree in which every relay has its shortest wait.
PathTree quickest_paths(const Network& network);

// The tree's relays in depth-first order, each after all of its descendants.
std::vector<NodeId> children_first(const Network& network, const UpArcs& up);

// By node: the bits that one round puts on its arc of the tree, once merged.
std::vector<double> bits_sent(const Network& network, const UpArcs& up);

}  // namespace grove::planning
