#pragma once

#include <vector>

#include "base/units.h"
#include "model/campus/series_runs.h"

namespace grove {

// What each of campus.links can carry now, in Mbit/s. 0 is a link that is down.
using LinkRates = std::vector<double>;

struct Tree {
  double share = 0;
  std::vector<NodeId> parent;  // By node. no_node for the collector and for relays with no path.

  bool operator==(const Tree&) const = default;
};

inline constexpr std::size_t max_trees = 32;

// Stands for the rate when no sensor has a path, and so nothing limits it.
inline constexpr double idle_rounds_per_s = 1000;

// Every tree spans all relays that have a path, with sensors or not, since a source may fail over to any.
struct Plan {
  double rounds_per_s = 0;   // In the flow model, segments included. Finite and positive.
  std::vector<Tree> trees;   // From 1 to max_trees, largest share first. Shares add up to 1.
  std::vector<NodeId> home;  // By segment: the first of its relays that has a path, or no_node.

  bool operator==(const Plan&) const = default;
};

LinkRates stated_rates(const Campus& campus);

// The best plan that the planner can find. Deterministic, and slow enough to belong off the event loop.
Plan make_plan(const Campus& campus, const LinkRates& rates);

// The fastest single tree that it can find, for comparison.
Plan make_single_tree_plan(const Campus& campus, const LinkRates& rates);

// The same trees and shares, with the rate that they reach at `rates`. The same links must be up.
Plan rerate_plan(const Campus& campus, const SeriesRuns& runs, const LinkRates& rates, const Plan& plan);

// The same trees in the same order and with the same shares, in which only relays that have lost their path
// have other parents. `plan` may come from an earlier version of the campus.
Plan mend_plan(const Campus& campus, const SeriesRuns& runs, const LinkRates& rates, const Plan& plan);

// A valid plan for `rates` in a few milliseconds, as close to `previous` as it can be.
// `previous` may have no trees, or come from an earlier version of the campus.
Plan repair_plan(const Campus& campus, const LinkRates& rates, const Plan& previous);

}  // namespace grove
