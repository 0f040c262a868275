#include "protocol/collector/slow_relays.h"

#include <set>

#include "planner/network.h"

namespace grove {
namespace {

constexpr Micros review_gap = second;
// A relay whose sources could not leave it stays in use for this long before they try again.
constexpr Micros need_memory = 600 * second;
// Other paths are good enough if they carry the load, or this share of the plan.
constexpr double ample_share = 0.25;

std::size_t segments_with_path(const Campus& campus, const LinkRates& rates) {
  const std::vector<bool> joined = planning::nodes_with_path(campus, rates);
  const auto has_path = [&](NodeId relay) { return joined[relay]; };
  return std::ranges::count_if(campus.segments, [&](const Segment& segment) {
    return !segment.sensors.empty() && std::ranges::any_of(segment.relays, has_path);
  });
}

// A thin spare link may be worse than a slow relay.
bool carries_load(const SlowRelays::Situation& situation, const LinkRates& rates) {
  const auto& [campus, findings, plan, rounds_per_s] = situation;
  const double load =
      std::max(rounds_per_s, static_cast<double>(second) / static_cast<double>(campus.round_period));
  return !plan.trees.empty() && mend_plan(campus, series_runs(campus), rates, plan).rounds_per_s >=
                                    std::min(load, ample_share * plan.rounds_per_s);
}

}  // namespace

void SlowRelays::hear(const Complaint& complaint, const Campus& campus, Micros now) {
  if (complaint.relay == collector_node || complaint.relay >= campus.nodes.size()) return;
  Case& known = cases_[complaint.relay];
  known.complaint = complaint;
  known.heard_at = now;
  if (complaint.is_needed) known.needed_until = now + need_memory;
  if (std::exchange(known.is_open, true)) return;
  known.probation.on_failure(now);
  review_at_ = now;
}

// A link is down only if a node has said so, since the echo of a healthy relay may have been lost in a slow
// one. A slow relay's links come and go, or are left out of the survey, so its own word counts for those.
LinkRates SlowRelays::rates_without(const RoundSet& relays, const Situation& situation) const {
  std::set<std::pair<NodeId, NodeId>> down;
  for (const LinkReport& report : situation.findings.reports) {
    for (const NodeId neighbour : report.down) down.insert(std::minmax(report.node, neighbour));
  }
  const auto complaint_of = [&](NodeId node) {
    const auto found = cases_.find(node);
    return found != cases_.end() && found->second.is_open ? &found->second.complaint : nullptr;
  };
  LinkRates rates;
  for (const Link& link : situation.campus.links) {
    bool is_up = !down.contains(std::minmax(link.a, link.b));
    if (const Complaint* of_a = complaint_of(link.a)) is_up = !of_a->unheard.contains(link.b);
    if (const Complaint* of_b = complaint_of(link.b)) is_up = !of_b->unheard.contains(link.a);
    rates.push_back(is_up && !relays.contains(link.a) && !relays.contains(link.b) ? link.mbps : 0);
  }
  return rates;
}

bool SlowRelays::review(const Situation& situation, Micros now) {
  std::vector<NodeId> candidates;
  review_at_ = never;
  for (auto& [relay, known] : cases_) {
    known.is_open &= now < known.heard_at + known.probation.wait() && relay < situation.campus.nodes.size();
    if (!known.is_open) continue;
    review_at_ = now + review_gap;
    // Those that are passed over already come first, so that the choice holds still.
    if (now >= known.needed_until &&
        (passed_over_.contains(relay) || now < known.heard_at + Complaint::effect_time))
      candidates.insert(passed_over_.contains(relay) ? candidates.begin() : candidates.end(), relay);
  }
  RoundSet chosen;
  const std::size_t served =
      candidates.empty() ? 0 : segments_with_path(situation.campus, rates_without({}, situation));
  for (const NodeId relay : candidates) {
    RoundSet more = chosen;
    more.add({relay, Round{relay} + 1});
    const LinkRates rates = rates_without(more, situation);
    if (segments_with_path(situation.campus, rates) == served &&
        (passed_over_.contains(relay) || carries_load(situation, rates)))
      chosen = std::move(more);
  }
  return std::exchange(passed_over_, chosen) != chosen;
}

std::vector<SlowRelay> SlowRelays::all() const {
  std::vector<SlowRelay> relays;
  for (const auto& [relay, known] : cases_) {
    if (known.is_open) relays.push_back({relay, known.complaint.ailment, passed_over_.contains(relay)});
  }
  return relays;
}

}  // namespace grove
