// The design that lost: separate trees for each class of series, beside the spanning trees that Grove uses.
// A "stream" is one tree's traffic on one link direction: a relay holds, frames and acknowledges each apart.
//   build/bench/plan_class_trees campus.json 500:1

#include <fmt/core.h>

#include <algorithm>

#include "best_class_trees.h"
#include "campuses.h"
#include "planner/bound.h"
#include "planner/packing.h"

namespace grove::plan_bench {
namespace {

using namespace planning;
using ArcLists = std::vector<std::vector<ArcId>>;

std::string describe(const Network& network, const ArcLists& trees, double share_of_bound, double time_ms) {
  std::vector<std::size_t> streams(network.arcs.size());
  for (const std::vector<ArcId>& tree : trees) {
    for (const ArcId arc : tree) {
      if (arc != no_arc) ++streams[arc];
    }
  }
  return fmt::format("{:5.1f}% {:4} trees {:3} streams {:6.0f}ms", 100 * share_of_bound, trees.size(),
                     std::ranges::max(streams), time_ms);
}

void measure(const Campus& campus) {
  const LinkRates rates = stated_rates(campus);
  const Network network(campus, rates);
  Plan plan;
  const double spanning_ms = milliseconds_for([&] { plan = make_plan(campus, rates); });
  const double bound = flow_bound(campus, rates, plan).rounds_per_s;
  ArcLists spanning;
  for (PackedTree& tree : adopt(network, plan)) spanning.push_back(std::move(tree.up));
  ClassTrees by_class;
  const double by_class_ms = milliseconds_for([&] { by_class = best_class_trees(network, bound); });
  ArcLists class_trees;
  for (ClassTree& tree : by_class.trees) class_trees.push_back(std::move(tree.arcs));
  fmt::print("{:24} spanning {} | by class {}\n", campus.name,
             describe(network, spanning, plan.rounds_per_s / bound, spanning_ms),
             describe(network, class_trees, std::min(by_class.rounds_per_s, network.segment_limit) / bound,
                      by_class_ms));
}

}  // namespace
}  // namespace grove::plan_bench

int main(int argc, char** argv) {
  return grove::plan_bench::for_each_campus(argc, argv, grove::plan_bench::measure);
}
