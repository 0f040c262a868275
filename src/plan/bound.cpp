#include "plan/bound.h"

#include <algorithm>

#include "plan/link_bound.h"

namespace grove {
namespace {

using namespace planning;

constexpr double tight_gap = 0.005;
constexpr std::size_t max_work = 100'000'000;

Bound bound_of(const Network& network, const Packing& start) {
  const LinkBound links =
      solve_link_bound(network, tight_cut(network), start, network.segment_limit, max_work);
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
  return bound_of(network, adopt(network, start));
}

Bound flow_bound(const Campus& campus, const LinkRates& rates) {
  const Network network(campus, rates);
  return cut_is_bound(network) ? bound_of(network, {}) : flow_bound(campus, rates, make_plan(campus, rates));
}

}  // namespace grove
