#include "planner/network.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <numeric>

namespace grove::planning {
namespace {

constexpr double bits_per_megabit = 1e6;
constexpr double packet_bits = 1500 * 8;
constexpr double relay_delay_s = 0.5e-3;  // Waking a relay, merging and sending on.

double whole_byte_bits(Uint128 value) {
  double bits = 8;
  while ((value >>= 8) != 0) bits += 8;
  return bits;
}

}  // namespace

double record_bits(const Campus& campus, const Series& series) {
  const Uint128 count = series.sensor_count;
  const Uint128 steps = campus.metrics[series.metric].steps;
  const double extremes = campus.metrics[series.metric].has_extremes ? 2 * whole_byte_bits(steps) : 0;
  const auto edges = static_cast<double>(campus.metrics[series.metric].bands.size());
  return whole_byte_bits(count) + whole_byte_bits(count * steps) + whole_byte_bits(count * steps * steps) +
         extremes + edges * whole_byte_bits(count);
}

std::vector<bool> nodes_with_path(const Campus& campus, const LinkRates& rates) {
  boost::disjoint_sets_with_storage<> joined(campus.nodes.size());
  for (std::size_t link = 0; link < campus.links.size(); ++link) {
    if (rates.at(link) > 0) joined.union_set(campus.links[link].a, campus.links[link].b);
  }
  std::vector<bool> has_path(campus.nodes.size());
  for (NodeId node = 0; node < has_path.size(); ++node)
    has_path[node] = joined.find_set(node) == joined.find_set(collector_node);
  return has_path;
}

Network::Network(const Campus& campus, const SeriesRuns& runs, const LinkRates& rates)
    : has_path(nodes_with_path(campus, rates)) {
  add_arcs(campus, rates);
  place_segments(campus, runs);
  group_series(campus, runs);
}

void Network::add_arcs(const Campus& campus, const LinkRates& rates) {
  first_arc.assign(node_count() + 1, 0);
  for (std::uint32_t index = 0; index < campus.links.size(); ++index) {
    const Link& link = campus.links[index];
    if (rates[index] <= 0 || !has_path[link.a]) continue;
    const double bits_per_s = rates[index] * bits_per_megabit;
    const double hop_s = relay_delay_s + packet_bits / bits_per_s;
    arcs.push_back({link.a, link.b, index, bits_per_s, hop_s});
    arcs.push_back({link.b, link.a, index, bits_per_s, hop_s});
    ++first_arc[link.a];
    ++first_arc[link.b];
  }
  std::partial_sum(first_arc.begin(), first_arc.end(), first_arc.begin());
  arcs_by_node.resize(arcs.size());
  for (ArcId arc = arcs.size(); arc-- > 0;) arcs_by_node[--first_arc[arcs[arc].from]] = arc;
}

void Network::place_segments(const Campus& campus, const SeriesRuns& runs) {
  std::vector<double> segment_bits(campus.segments.size());
  for (const SeriesRun& run : runs)
    segment_bits[run.segment] +=
        run.size() * whole_byte_bits(campus.metrics[campus.series[run.series].metric].steps);
  for (const Segment& segment : campus.segments) {
    const double bits = segment_bits[home.size()];
    const auto relay = std::ranges::find_if(segment.relays, [&](NodeId node) { return has_path[node]; });
    home.push_back(relay == segment.relays.end() ? no_node : *relay);
    const bool sends = home.back() != no_node && bits > 0;
    segment_rate.push_back(sends ? segment.mbps * bits_per_megabit / bits : unlimited);
    segment_limit = std::min(segment_limit, segment_rate.back());
  }
}

void Network::group_series(const Campus& campus, const SeriesRuns& runs) {
  // Most series have one home, and need no list.
  std::vector<NodeId> first_home(campus.series.size(), no_node);
  std::vector<std::vector<NodeId>> other_homes(campus.series.size());
  for (const SeriesRun& run : runs) {
    const NodeId relay = home[run.segment];
    if (relay == no_node || relay == collector_node) continue;
    if (first_home[run.series] == no_node) first_home[run.series] = relay;
    if (first_home[run.series] != relay) other_homes[run.series].push_back(relay);
  }

  local_bits.assign(node_count(), 0);
  std::map<std::vector<NodeId>, double> bits_by_homes;
  for (SeriesId series = 0; series < first_home.size(); ++series) {
    if (first_home[series] == no_node) continue;
    const double bits = record_bits(campus, campus.series[series]);
    std::vector<NodeId>& relays = other_homes[series];
    if (relays.empty()) {
      local_bits[first_home[series]] += bits;
      continue;
    }
    relays.push_back(first_home[series]);
    std::ranges::sort(relays);
    relays.erase(std::unique(relays.begin(), relays.end()), relays.end());
    bits_by_homes[relays] += bits;
  }

  classes_at.resize(node_count());
  for (const auto& [relays, bits] : bits_by_homes) {
    for (const NodeId relay : relays) classes_at[relay].push_back(classes.size());
    classes.push_back({relays, bits});
  }
  for (NodeId node = 0; node < node_count(); ++node) {
    if (local_bits[node] > 0 || !classes_at[node].empty()) homes.push_back(node);
  }
}

}  // namespace grove::planning
