#pragma once

#include <algorithm>

#include "planner/packing.h"
#include "planner/regrafter.h"

namespace grove::planning {

// Improves packings until their links carry `goal` rounds/s, or as near as it gets within its effort.
class Packer {
 public:
  Packer(const Network& network, double goal, std::size_t steps);

  // Replaces what is left of its effort.
  void allow(std::size_t steps) { regrafter_.allow(steps); }
  void lower_goal(double goal) { goal_ = std::min(goal_, goal); }
  bool is_near_goal(const Packing& packing) const;

  // Raises the rate without adding trees.
  void refine(Packing& packing);
  void refine_fully(Packing& packing);  // Again and again, while it helps.

  // Adds trees until the goal is near, more stop helping, or there are `most_trees`.
  void grow(Packing& packing, std::size_t most_trees);

  // Adds trees that suit the prices of the full links. This gains little a round where many links are full,
  // but finds mixes that grow() misses.
  void follow_prices(Packing& packing);

  // Drops the trees that the others can do without.
  void thin_out(Packing& packing);

  // Shortens waits and adds slack, keeping the rate.
  void tidy(Packing& packing);

 private:
  double useful_rate(const Packing& packing) const;
  void add_tree(Packing& packing, PackedTree tree, double share);
  PackedTree tree_around_congestion(const Packing& packing) const;
  void settle(Packing& packing);

  const Network& network_;
  double goal_;
  Regrafter regrafter_;
};

}  // namespace grove::planning
