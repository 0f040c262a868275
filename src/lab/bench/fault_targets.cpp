#include "lab/bench/fault_targets.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "lab/load/lane.h"
#include "model/campus/lookup.h"
#include "planner/paths.h"

namespace grove::bench {
namespace {

bool contains(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

}  // namespace

std::vector<SegmentId> segments_crossing(const Campus& campus, const Plan& plan, const lab::Fault& fault) {
  for (const std::string& name : {fault.a, fault.b}) {
    if (const auto segment = find_segment(campus, name)) return {*segment};
  }
  // A name that the campus file lacks is a replica's.
  const NodeId a = find_node(campus, fault.a).value_or(collector_node);
  const NodeId b = fault.b.empty() ? no_node : find_node(campus, fault.b).value_or(collector_node);
  const bool is_link = b != no_node && b != a;
  std::vector<SegmentId> segments;
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    // An earlier fault may have left it with no path.
    const std::vector<NodeId>& relays = campus.segments[segment].relays;
    bool crosses = !is_link && !relays.empty() && relays.front() == a;
    for_each_hop(plan, segment, [&](const Tree&, NodeId from, NodeId to) {
      crosses |= (from == a || to == a) && (!is_link || from == b || to == b);
    });
    if (crosses) segments.push_back(segment);
  }
  return segments;
}

FaultTargets::FaultTargets(const Campus& campus, const std::vector<lab::NodeProcess>& nodes,
                           std::uint64_t seed)
    : campus_(campus), random_(seed) {
  for (const lab::NodeProcess& node : nodes) {
    (node.peer.role == Peer::Role::relay ? relays_ : replicas_).push_back(node.name);
  }
  for (const Segment& segment : campus.segments) {
    if (!segment.sensors.empty()) segments_.push_back(segment.name);
  }
}

std::vector<lab::Fault> FaultTargets::fill_in(const lab::Fault& fault, const ClusterView& view,
                                              const std::set<std::string>& struck) {
  if (fault.a == target::link) {
    const Link& link = campus_.links[random_() % campus_.links.size()];
    return {{fault.kind, campus_.nodes[link.a].name, campus_.nodes[link.b].name, fault.mbps}};
  }
  require_known(fault.b);
  if (!fault.a.starts_with('<')) {
    require_known(fault.a);
    return {fault};
  }
  std::vector<lab::Fault> faults;
  for (const std::string& name : names_for(fault.a, view, struck)) {
    if (!struck.contains(name)) faults.push_back({fault.kind, name, fault.b, fault.mbps});
  }
  return faults;
}

std::vector<std::string> FaultTargets::names_for(const std::string& target, const ClusterView& view,
                                                 const std::set<std::string>& struck) {
  if (target == target::busiest_relay) return {campus_.nodes[busiest_relay(campus_, view.plan)].name};
  if (target == target::leader) return {replicas_.at(view.leader - 1)};
  if (target == target::follower) return pick(replicas_, 1, {replicas_.at(view.leader - 1)});
  if (target == target::all_replicas) return replicas_;
  if (target == target::relay) return pick(relays_, 1, struck);
  if (target == target::tenth_of_relays) return pick(relays_, (relays_.size() + 9) / 10, struck);
  if (target == target::segment) return pick(segments_, 1, struck);
  if (target == target::building) return relays_of_a_building();
  if (target == target::twentieth_of_gateways) return segments_of_some_buildings(20);
  throw UserError(fmt::format("{} is not a target of faults: `grove bench --help` lists them", target));
}

std::vector<std::string> FaultTargets::pick(std::vector<std::string> names, std::size_t count,
                                            const std::set<std::string>& struck) {
  std::ranges::shuffle(names, random_);
  std::erase_if(names, [&](const std::string& name) { return struck.contains(name); });
  names.resize(std::min(names.size(), count));
  return names;
}

std::vector<std::string> FaultTargets::relays_of_a_building() {
  const std::string building =
      load::building_of(campus_, *find_segment(campus_, pick(segments_, 1, {}).at(0)));
  std::set<std::string> homes;
  for (SegmentId segment = 0; segment < campus_.segments.size(); ++segment) {
    if (load::building_of(campus_, segment) != building) continue;
    homes.insert(campus_.nodes[campus_.segments[segment].relays.front()].name);
  }
  return {homes.begin(), homes.end()};
}

std::vector<std::string> FaultTargets::segments_of_some_buildings(std::size_t one_in) {
  std::map<std::string, std::vector<std::string>> by_building;
  for (SegmentId id = 0; id < campus_.segments.size(); ++id) {
    if (!campus_.segments[id].sensors.empty())
      by_building[load::building_of(campus_, id)].push_back(campus_.segments[id].name);
  }
  const auto buildings = std::views::keys(by_building);
  std::vector<std::string> segments;
  for (const std::string& building :
       pick({buildings.begin(), buildings.end()}, (by_building.size() + one_in - 1) / one_in, {}))
    std::ranges::copy(by_building[building], std::back_inserter(segments));
  return segments;
}

void FaultTargets::require_known(const std::string& name) const {
  if (name.empty() || find_node(campus_, name) || find_segment(campus_, name) || contains(replicas_, name))
    return;
  throw UserError(fmt::format("the fault schedule names '{}', which is no node or segment", name));
}

}  // namespace grove::bench
