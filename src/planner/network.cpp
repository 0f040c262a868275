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

Network::Network(const Campus& campus, const LinkRates& rates) {
  add_arcs(campus, rates);
  place_segments(campus);
  group_series(campus);
}

void Network::add_arcs(const Campus& campus, const LinkRates& rates) {
  const std::size_t nodes = campus.nodes.size();
  const auto is_up = [&](std::size_t link) { return rates.at(link) > 0; };
  boost::disjoint_sets_with_storage<> joined(nodes);
  for (std::size_t link = 0; link < campus.links.size(); ++link) {
    if (is_up(link)) joined.union_set(campus.links[link].a, campus.links[link].b);
  }
  for (NodeId node = 0; node < nodes; ++node) {
    has_path.push_back(joined.find_set(node) == joined.find_set(collector_node));
  }

  first_arc.assign(nodes + 1, 0);
  for (std::uint32_t index = 0; index < campus.links.size(); ++index) {
    const Link& link = campus.links[index];
    if (!is_up(index) || !has_path[link.a]) continue;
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

void Network::place_segments(const Campus& campus) {
  std::vector<double> reading_bits;
  reading_bits.reserve(campus.series.size());
  for (const Series& series : campus.series) {
    reading_bits.push_back(whole_byte_bits(campus.metrics[series.metric].steps));
  }
  for (const Segment& segment : campus.segments) {
    const auto relay = std::ranges::find_if(segment.relays, [&](NodeId node) { return has_path[node]; });
    home.push_back(relay == segment.relays.end() ? no_node : *relay);
    double bits = 0;
    for (const SensorId sensor : segment.sensors) bits += reading_bits[campus.sensors[sensor].series];
    const bool sends = home.back() != no_node && bits > 0;
    segment_rate.push_back(sends ? segment.mbps * bits_per_megabit / bits : unlimited);
    segment_limit = std::min(segment_limit, segment_rate.back());
  }
}

void Network::group_series(const Campus& campus) {
  std::vector<std::vector<NodeId>> homes_of(campus.series.size());
  for (SegmentId segment = 0; segment < home.size(); ++segment) {
    if (home[segment] == no_node || home[segment] == collector_node) continue;
    for (const SensorId sensor : campus.segments[segment].sensors) {
      std::vector<NodeId>& known = homes_of[campus.sensors[sensor].series];
      if (known.empty() || known.back() != home[segment]) known.push_back(home[segment]);
    }
  }

  local_bits.assign(node_count(), 0);
  std::map<std::vector<NodeId>, double> bits_by_homes;
  for (SeriesId series = 0; series < homes_of.size(); ++series) {
    std::vector<NodeId>& relays = homes_of[series];
    if (relays.empty()) continue;
    std::ranges::sort(relays);
    relays.erase(std::unique(relays.begin(), relays.end()), relays.end());
    (relays.size() == 1 ? local_bits[relays[0]] : bits_by_homes[relays]) +=
        record_bits(campus, campus.series[series]);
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
