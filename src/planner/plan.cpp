#include "planner/plan.h"

#include <algorithm>
#include <tuple>

#include "planner/cut.h"
#include "planner/link_bound.h"
#include "planner/packer.h"

namespace grove {
namespace {

using namespace planning;

// Where a segment sets the bound, links are planned for this much more, so that they are not full as well.
constexpr double headroom_over_segments = 1.25;

// Effort, in steps of about 10 ns.
struct Effort {
  std::size_t steps_per_arc = 0;
  std::size_t most_steps = 0;

  std::size_t on(const Network& network) const {
    return std::min(steps_per_arc * network.arcs.size(), most_steps);
  }
};
constexpr Effort growing{18'000, 200'000'000};
constexpr Effort bounding{1'500, 20'000'000};
constexpr Effort pricing{4'000, 40'000'000};
constexpr Effort thinning{3'000, 40'000'000};
constexpr Effort tidying{3'000, 40'000'000};
constexpr Effort repairing{200, 3'000'000};
constexpr Effort bounding_in_repair{50, 500'000};

constexpr std::size_t few_trees = 4;

double goal_for(const Network& network, const Cut& cut) {
  return std::min(cut.rounds_per_s, network.segment_limit * headroom_over_segments);
}

Plan to_unsorted_plan(const Network& network, const Packing& packing) {
  Plan plan{std::min(link_rate(network, packing), network.segment_limit), {}, network.home};
  if (plan.rounds_per_s == unlimited) plan.rounds_per_s = idle_rounds_per_s;
  for (const PackedTree& tree : packing) {
    std::vector<NodeId> parent(tree.up.size());
    std::ranges::transform(tree.up, parent.begin(),
                           [&](ArcId arc) { return arc == no_arc ? no_node : network.arcs[arc].to; });
    plan.trees.push_back({tree.share, std::move(parent)});
  }
  return plan;
}

Plan to_plan(const Network& network, const Packing& packing) {
  Plan plan = to_unsorted_plan(network, packing);
  std::ranges::sort(plan.trees, std::greater<>(),
                    [](const Tree& tree) { return std::tie(tree.share, tree.parent); });
  return plan;
}

}  // namespace

LinkRates stated_rates(const Campus& campus) {
  LinkRates rates(campus.links.size());
  std::ranges::transform(campus.links, rates.begin(), &Link::mbps);
  return rates;
}

Plan make_plan(const Campus& campus, const LinkRates& rates) {
  const Network network(campus, rates);
  Packing packing = quickest_packing(network);
  if (network.homes.empty()) return to_plan(network, packing);
  const Cut cut = tight_cut(network, bounding.on(network));
  Packer packer(network, goal_for(network, cut), growing.on(network));
  packer.refine(packing);
  packer.grow(packing, few_trees);
  if (!packer.is_near_goal(packing)) {
    // The cut may promise more than the model allows, and the search would chase it in vain.
    packer.lower_goal(
        solve_link_bound(network, cut, packing, goal_for(network, cut), bounding.on(network)).limit);
    packer.grow(packing, max_trees);
    packer.allow(pricing.on(network));
    packer.follow_prices(packing);
  }
  packer.allow(thinning.on(network));
  packer.thin_out(packing);
  packer.allow(tidying.on(network));
  packer.tidy(packing);
  return to_plan(network, packing);
}

Plan make_single_tree_plan(const Campus& campus, const LinkRates& rates) {
  const Network network(campus, rates);
  Packing packing = quickest_packing(network);
  if (network.homes.empty()) return to_plan(network, packing);
  Packer packer(network, goal_for(network, tight_cut(network, bounding.on(network))), thinning.on(network));
  packer.refine_fully(packing);
  return to_plan(network, packing);
}

Plan rerate_plan(const Campus& campus, const SeriesRuns& runs, const LinkRates& rates, const Plan& plan) {
  const Network network(campus, runs, rates);
  return {to_plan(network, adopt(network, plan)).rounds_per_s, plan.trees, plan.home};
}

Plan mend_plan(const Campus& campus, const SeriesRuns& runs, const LinkRates& rates, const Plan& plan) {
  const Network network(campus, runs, rates);
  return to_unsorted_plan(network, adopt(network, plan));
}

Plan repair_plan(const Campus& campus, const LinkRates& rates, const Plan& previous) {
  const Network network(campus, rates);
  Packing packing = adopt(network, previous);
  Plan mended = to_plan(network, packing);
  constexpr double rounding = 1e-6;
  const bool is_unharmed =
      mended.trees == previous.trees && mended.rounds_per_s >= previous.rounds_per_s * (1 - rounding);
  if (is_unharmed || network.homes.empty()) return mended;
  Packer packer(network, goal_for(network, tight_cut(network, bounding_in_repair.on(network))),
                repairing.on(network));
  packer.refine_fully(packing);
  drop_negligible(packing);
  packer.grow(packing, few_trees);
  return to_plan(network, packing);
}

}  // namespace grove
