#pragma once

#include "planner/class_trees.h"

namespace grove::plan_bench {

inline planning::ClassTrees best_class_trees(const planning::Network& network, double bound) {
  constexpr double near_bound = 0.995;  // Where make_plan stops adding trees too.
  constexpr std::size_t max_work = 2'000'000'000;
  return planning::pack_class_trees(network, bound * near_bound, max_work);
}

}  // namespace grove::plan_bench
