#include "planner/bound.h"

#include <algorithm>

#include "planner/class_trees.h"
#include "planner/link_bound.h"

namespace grove {
namespace {

using namespace planning;

constexpr double tight_gap = 0.005;

// In steps of about 10 ns.
constexpr std::size_t cut_work = 200'000'000;
constexpr std::size_t first_cutting_work = 6'000'000;
constexpr std::size_t class_tree_work = 40'000'000;
constexpr std::size_t last_cutting_work = 30'000'000;

// Cutting planes find the limit within a few steps, but can be slow to prove that it is reached. Trees for
// each class are often quicker at that, though they cannot always reach it.
LinkBound bound_on_links(const Network& network, const Cut& cut, const Packing& start) {
  const double enough = network.segment_limit;
  LinkBound first = solve_link_bound(network, cut, start, enough, first_cutting_work);
  if (first.is_settled(enough)) return first;
  const double goal = std::min(first.limit, enough) * (1 - bound_tolerance);
  first.reached = std::max(first.reached, pack_class_trees(network, goal, class_tree_work).rounds_per_s);
  if (first.is_settled(enough)) return first;
  LinkBound last = solve_link_bound(network, cut, start, enough, last_cutting_work);
  last.reached = std::max(last.reached, first.reached);
  return last;
}

Bound bound_of(const Network& network, const Cut& cut, const Packing& start) {
  const LinkBound links = bound_on_links(network, cut, start);
  Bound bound{std::min(links.limit, network.segment_limit), std::min(links.reached, network.segment_limit)};
  if (bound.rounds_per_s == unlimited) return {idle_rounds_per_s, idle_rounds_per_s};
  if (links.limit == bound.rounds_per_s) {
    for (const ArcId id : links.limiting_arcs) {
      const Arc& arc = network.arcs[id];
      bound.links.push_back({arc.link, arc.from, arc.to});
    }
  }
  for (SegmentId segment = 0; segment < network.segment_rate.size(); ++segment) {
    if (network.segment_rate[segment] == bound.rounds_per_s) bound.segments.push_back(segment);
  }
  return bound;
}

}  // namespace

bool Bound::tight() const { return proven_rounds_per_s >= rounds_per_s * (1 - tight_gap); }

Bound flow_bound(const Campus& campus, const LinkRates& rates, const Plan& start) {
  const Network network(campus, rates);
  return bound_of(network, tight_cut(network, cut_work), adopt(network, start));
}

Bound flow_bound(const Campus& campus, const LinkRates& rates) {
  const Network network(campus, rates);
  const Cut cut = tight_cut(network, cut_work);
  return bound_of(network, cut, cut.is_bound ? Packing() : adopt(network, make_plan(campus, rates)));
}

}  // namespace grove
