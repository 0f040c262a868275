#include "protocol/collector/orders.h"

#include <bit>
#include <cmath>
#include <map>
#include <ranges>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "protocol/mesh/schedule.h"
#include "protocol/tuning.h"
#include "protocol/wire/pacer.h"

namespace grove {
namespace {

std::uint64_t pair_key(NodeId from, NodeId to) { return std::uint64_t{from} << 32 | to; }

class PacketTimes {
 public:
  PacketTimes(const Campus& campus, const LinkRates& rates) {
    times_.reserve(rates.size());
    for (std::size_t index = 0; index < rates.size(); ++index) {
      const Link& link = campus.links[index];
      if (rates[index] > 0) times_[key(link.a, link.b)] = Pacer(rates[index]).packet_time();
    }
  }
  Micros between(NodeId a, NodeId b) const { return times_.at(key(a, b)); }

 private:
  static std::uint64_t key(NodeId a, NodeId b) { return pair_key(std::min(a, b), std::max(a, b)); }
  std::unordered_map<std::uint64_t, Micros> times_;
};

// Adds one tree to everybody's orders. Returns the time that a packet takes on its slowest path.
Micros add_tree(const Tree& tree, const PacketTimes& packet_times, std::vector<Orders>& orders) {
  const auto turns = static_cast<std::uint32_t>(std::max(1L, std::lround(tree.share * Schedule::max_turns)));
  std::vector<TreeRole> roles(orders.size(), TreeRole{turns});
  for (NodeId node = 0; node < tree.parent.size(); ++node) {
    if (tree.parent[node] == no_node) continue;
    roles[node].parent = tree.parent[node];
    roles[tree.parent[node]].children.push_back(node);
  }
  std::vector<NodeId> top_down{collector_node};
  for (std::size_t next = 0; next < top_down.size(); ++next) {
    const std::vector<NodeId>& children = roles[top_down[next]].children;
    top_down.insert(top_down.end(), children.begin(), children.end());
  }

  std::vector<Micros> path_time(orders.size());
  for (const NodeId node : std::views::reverse(top_down)) {
    TreeRole& role = roles[node];
    for (const NodeId child : role.children) {
      role.height = std::max(role.height, roles[child].height + 1);
      path_time[node] = std::max(path_time[node], path_time[child] + packet_times.between(node, child));
    }
    role.hold_ms =
        static_cast<std::uint32_t>((edge_hold + role.height * hold_per_hop + path_time[node]) / millisecond);
    orders[node].trees.push_back(role);
  }
  return path_time[collector_node] + roles[collector_node].height * batching_per_hop;
}

Tempo tempo_for(WindowLimits limits, double rounds_per_s, Micros path_time) {
  const double wanted_s = static_cast<double>(base_window_time + window_per_path_time * path_time) / second;
  const double rounds = std::clamp<double>(rounds_per_s * wanted_s, min_window_rounds, limits.usual);
  Tempo tempo;
  tempo.window_rounds = static_cast<std::uint32_t>(rounds);
  tempo.block_rounds =
      std::clamp(std::bit_floor(tempo.window_rounds / blocks_per_window), 1U, max_partial_rounds);
  tempo.window_ms =
      static_cast<std::uint32_t>(std::clamp<double>(rounds / rounds_per_s * 1000, 1, max_window_ms));
  return tempo;
}

// A round of each of a relay's segments, which do not merge if they send different rounds.
std::vector<std::size_t> round_bytes_by_relay(const Campus& campus, const SeriesRuns& runs) {
  constexpr std::size_t sums_bytes = 20;
  std::vector<std::size_t> by_relay(campus.nodes.size() + 1, 1);
  std::vector<const Segment*> counted_for(campus.series.size());
  for (const SeriesRun& run : runs) {
    const Segment& segment = campus.segments[run.segment];
    if (std::exchange(counted_for[run.series], &segment) == &segment) continue;
    const Metric& metric = campus.metrics[campus.series[run.series].metric];
    by_relay[segment.relays.front()] += sums_bytes + (metric.has_extremes ? sizeof(Extremes) : 0) +
                                        metric.band_edges.size() * sizeof(std::uint32_t);
  }
  return by_relay;
}

// An equal share of the parent's memory would throttle a large site among many small ones. So a link counts
// only as many as would bring the parent's load if all were like itself.
void count_parent_links(const Campus& campus, const std::vector<std::size_t>& own_bytes,
                        std::vector<Orders>& orders) {
  constexpr std::size_t least_links =
      4;  // That share is ample, and a failure then changes few relays' orders.
  std::vector<std::uint32_t> links(orders.size());
  for (const Link& link : campus.links) {
    for (const NodeId end : {link.a, link.b}) ++links[end];
  }
  for (std::size_t tree = 0; tree < orders[collector_node].trees.size(); ++tree) {
    std::vector<NodeId> top_down = orders[collector_node].trees[tree].children;
    for (std::size_t next = 0; next < top_down.size(); ++next)
      std::ranges::copy(orders[top_down[next]].trees[tree].children, std::back_inserter(top_down));
    std::vector<std::size_t> below = own_bytes;
    for (const NodeId node : std::views::reverse(top_down))
      below[orders[node].trees[tree].parent] += below[node];
    for (const NodeId node : top_down) {
      const NodeId parent = orders[node].trees[tree].parent;
      const std::size_t by_weight = std::max(least_links, below[parent] / below[node]);
      std::uint32_t& count = orders[node].parent_links;
      count = std::max(count, static_cast<std::uint32_t>(std::min<std::size_t>(links[parent], by_weight)));
    }
  }
}

// What children send is bounded in bytes by their shares of a node's memory, however long the window is. What
// a relay's own sources send is bounded only by the window, so the larger limit must suit the least memory.
WindowLimits limits_for(const Campus& campus, const std::vector<std::size_t>& own_bytes) {
  const std::size_t series = std::max<std::size_t>(campus.series.size(), 1);
  // A source that leaps may have two windows on the way.
  constexpr std::size_t bytes_per_record = 54;
  const std::size_t round_bytes = std::ranges::max(own_bytes);
  const std::size_t records = most_window_records(series);
  const std::size_t usual = std::min(records / series, records * bytes_per_record / round_bytes);
  const std::size_t most =
      std::clamp(most_window_records(0) * bytes_per_record / round_bytes, usual, most_window_gain * usual);
  const auto in_range = [](std::size_t rounds) {
    return static_cast<std::uint32_t>(std::clamp<std::size_t>(rounds, min_window_rounds, max_window_rounds));
  };
  return {in_range(usual), in_range(most)};
}

}  // namespace

WindowLimits window_limits(const Campus& campus, const SeriesRuns& runs) {
  return limits_for(campus, round_bytes_by_relay(campus, runs));
}

LinkRates rates_from_survey(const Campus& campus, const Echo& findings) {
  std::unordered_map<std::uint64_t, double> heard_mbps;
  for (const LinkReport& report : findings.reports) {
    for (const SlowLink& slow : report.slow_links) {
      heard_mbps[pair_key(report.node, slow.neighbour)] = static_cast<double>(slow.bits_per_s) / 1e6;
    }
    for (const NodeId neighbour : report.down) heard_mbps[pair_key(report.node, neighbour)] = 0;
  }
  const auto seen_from = [&](NodeId node, NodeId neighbour) -> double {
    if (!findings.members.contains(node)) return 0;
    const auto heard = heard_mbps.find(pair_key(node, neighbour));
    return heard == heard_mbps.end() ? INFINITY : heard->second;
  };
  LinkRates rates;
  for (const Link& link : campus.links)
    rates.push_back(std::min({link.mbps, seen_from(link.a, link.b), seen_from(link.b, link.a)}));
  return rates;
}

LinkRates presumed_rates(const Campus& campus, LinkRates rates) {
  std::map<NodeId, std::size_t> slow_by_node;
  std::size_t slow_count = 0;
  double share_sum = 0;
  for (std::size_t index = 0; index < rates.size(); ++index) {
    const Link& link = campus.links[index];
    if (rates[index] == 0 || rates[index] == link.mbps) continue;
    ++slow_count;
    ++slow_by_node[link.a];
    ++slow_by_node[link.b];
    share_sum += rates[index] / link.mbps;
  }
  const auto explains_all = [&](const auto& item) { return item.second == slow_count; };
  if (slow_count == 0 || std::ranges::any_of(slow_by_node, explains_all)) return rates;
  const double share = std::max(share_sum / static_cast<double>(slow_count), least_presumed_share);
  for (std::size_t index = 0; index < rates.size(); ++index) {
    if (rates[index] == campus.links[index].mbps) rates[index] *= share;
  }
  return rates;
}

RoundSet ends_of_half_heard_links(const Campus& campus, const Echo& findings) {
  std::unordered_set<std::uint64_t> down;
  for (const LinkReport& report : findings.reports) {
    for (const NodeId neighbour : report.down) down.insert(pair_key(report.node, neighbour));
  }
  const auto hears = [&](NodeId node, NodeId neighbour) {
    // The leader alone reports its links.
    return findings.members.contains(node) &&
           !down.contains(neighbour == collector_node ? pair_key(neighbour, node)
                                                      : pair_key(node, neighbour));
  };
  RoundSet ends;
  for (const Link& link : campus.links) {
    if (hears(link.a, link.b) == hears(link.b, link.a)) continue;
    for (const NodeId end : {link.a, link.b}) ends.add({end, end + 1});
  }
  return ends;
}

std::vector<Orders> orders_for(const Campus& campus, const SeriesRuns& runs, const LinkRates& rates,
                               const Plan& plan, double least_rounds_per_s) {
  const PacketTimes packet_times(campus, rates);
  std::vector<Orders> orders(campus.nodes.size());
  Micros path_time = 0;
  for (const Tree& tree : plan.trees) path_time = std::max(path_time, add_tree(tree, packet_times, orders));
  for (SegmentId segment = 0; segment < plan.home.size(); ++segment) {
    const NodeId home = plan.home[segment];
    if (home != no_node && home != campus.segments[segment].relays.front())
      orders[home].guests.push_back(segment);
  }
  const std::vector<std::size_t> own_bytes = round_bytes_by_relay(campus, runs);
  count_parent_links(campus, own_bytes, orders);
  const Tempo tempo =
      tempo_for(limits_for(campus, own_bytes), std::max(plan.rounds_per_s, least_rounds_per_s), path_time);
  for (NodeId node = 0; node < orders.size(); ++node) {
    orders[node].relay = node;
    orders[node].tempo = tempo;
  }
  return orders;
}

}  // namespace grove
