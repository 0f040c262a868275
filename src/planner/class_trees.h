#pragma once

#include <vector>

#include "planner/network.h"

namespace grove::planning {

struct ClassTree {
  SeriesClass carried;  // With only this tree's share of the bits.
  std::vector<ArcId> arcs;
};

// A mix of trees for each class of series, each tree joining only that class's homes. Nodes never follow
// these: they are a quick proof that the model allows a rate, where spanning trees fall short of it.
struct ClassTrees {
  double rounds_per_s = 0;       // On links. 0 if the work ran out before every class had a tree.
  std::vector<ClassTree> trees;  // Those with a share worth having.
};

// Stops on reaching `goal` rounds/s, or after `max_work` steps.
ClassTrees pack_class_trees(const Network& network, double goal, std::size_t max_work);

}  // namespace grove::planning
