#include "lab/bench/sites.h"

#include <fmt/core.h>

#include <boost/pending/disjoint_sets.hpp>
#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "lab/load/lane.h"

namespace grove::bench {
namespace {

using nlohmann::json;

std::vector<Micros> logger_periods(const json& list, const std::string& segment) {
  const auto is_period = [](const json& seconds) {
    return seconds.is_number() && seconds >= load::shortest_flush_s && seconds <= load::longest_flush_s;
  };
  if (!list.is_array() || list.empty() || !std::all_of(list.begin(), list.end(), is_period)) {
    throw UserError(fmt::format(R"(segment "{}": "x-loggers" must list periods from {} to {} seconds)",
                                segment, load::shortest_flush_s, load::longest_flush_s));
  }
  std::vector<Micros> periods;
  for (const json& seconds : list) periods.push_back(std::llround(seconds.get<double>() * second));
  return periods;
}

void find_borders(const Campus& campus, std::vector<Site>& sites) {
  std::vector<std::set<Site*>> users(campus.nodes.size());
  for (Site& site : sites) {
    for (const SegmentId segment : site.segments) {
      for (const NodeId relay : campus.segments[segment].relays) users[relay].insert(&site);
    }
  }
  const auto owner = [&](NodeId node) { return users[node].size() == 1 ? *users[node].begin() : nullptr; };
  for (const Link& link : campus.links) {
    if (owner(link.a) == owner(link.b)) continue;
    if (Site* site = owner(link.a)) site->uplinks.push_back(link);
    if (Site* site = owner(link.b)) site->uplinks.push_back({link.b, link.a, link.mbps});
  }
  for (Site& site : sites) {
    std::ranges::copy_if(site.segments, std::back_inserter(site.guests), [&](SegmentId segment) {
      return !std::ranges::all_of(campus.segments[segment].relays, owner);
    });
  }
}

}  // namespace

Portfolio read_portfolio(const Campus& campus, std::string_view text) {
  const json file = json::parse(text);
  std::map<std::string, const json*> entries;
  for (const json& entry : file.at("segments")) entries[entry.at("name")] = &entry;

  Portfolio portfolio;
  std::map<std::string, std::vector<SegmentId>> by_gateway;
  for (SegmentId id = 0; id < campus.segments.size(); ++id) {
    const Segment& segment = campus.segments[id];
    if (segment.sensors.empty()) continue;
    const json& entry = *entries.at(segment.name);
    const json gateway = entry.value("x-gateway", json(load::building_of(campus, id)));
    if (!gateway.is_string())
      throw UserError(fmt::format(R"(segment "{}": "x-gateway" must be a name in quotes)", segment.name));
    by_gateway[gateway].push_back(id);
    if (entry.contains("x-loggers")) portfolio.loggers[id] = logger_periods(entry["x-loggers"], segment.name);
  }
  for (auto& [name, segments] : by_gateway) portfolio.sites.push_back({name, std::move(segments)});
  find_borders(campus, portfolio.sites);
  return portfolio;
}

std::vector<bool> segments_cut_off(const Campus& campus, const std::vector<const Site*>& away) {
  std::vector<bool> is_cut_off(campus.segments.size());
  std::set<std::pair<NodeId, NodeId>> cut_links;
  for (const Site* site : away) {
    for (const SegmentId segment : site->segments) is_cut_off[segment] = true;
    for (const Link& link : site->uplinks) cut_links.insert(std::minmax(link.a, link.b));
  }
  boost::disjoint_sets_with_storage<> parts(campus.nodes.size());
  for (const Link& link : campus.links) {
    if (!cut_links.contains(std::minmax(link.a, link.b))) parts.union_set(link.a, link.b);
  }
  const auto has_way = [&](NodeId relay) { return parts.find_set(relay) == parts.find_set(collector_node); };
  for (SegmentId id = 0; id < campus.segments.size(); ++id) {
    if (std::ranges::none_of(campus.segments[id].relays, has_way)) is_cut_off[id] = true;
  }
  return is_cut_off;
}

}  // namespace grove::bench
