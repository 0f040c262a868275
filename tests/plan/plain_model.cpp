// The flow model written down directly, sharing only the LP solver with the planner.

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "fixtures.h"
#include "planner/linear_program.h"

namespace grove::plan_test {
namespace {

using planning::LinearProgram;
using Terms = std::vector<LinearProgram::Term>;
using Direction = std::pair<NodeId, NodeId>;

double bits_to_hold(double value) { return 8 * std::max(1.0, std::ceil(std::log2(value + 1) / 8)); }

double record_bits(const Campus& campus, SeriesId series) {
  const double count = campus.series[series].sensor_count;
  const auto steps = static_cast<double>(campus.metrics[campus.series[series].metric].steps);
  const bool has_extremes = campus.metrics[campus.series[series].metric].has_extremes;
  const auto edges = static_cast<double>(campus.metrics[campus.series[series].metric].bands.size());
  return (has_extremes ? 2 * bits_to_hold(steps) : 0) + (1 + edges) * bits_to_hold(count) +
         bits_to_hold(count * steps) + bits_to_hold(count * steps * steps);
}

std::map<Direction, double> bits_per_s(const Campus& campus, const LinkRates& rates) {
  std::map<Direction, double> capacity;
  for (std::size_t index = 0; index < rates.size(); ++index) {
    const Link& link = campus.links[index];
    if (rates[index] > 0) capacity[{link.a, link.b}] = capacity[{link.b, link.a}] = rates[index] * 1e6;
  }
  return capacity;
}

std::vector<NodeId> first_relays(const Campus& campus) {
  std::vector<NodeId> homes;
  homes.reserve(campus.segments.size());
  for (const Segment& segment : campus.segments) homes.push_back(segment.relays.front());
  return homes;
}

std::map<SeriesId, std::set<NodeId>> homes_by_series(const Campus& campus, const std::vector<NodeId>& homes) {
  std::map<SeriesId, std::set<NodeId>> found;
  for (const Sensor& sensor : campus.sensors) {
    if (!sensor.retired() && homes[sensor.segment] != no_node)
      found[sensor.series].insert(homes[sensor.segment]);
  }
  return found;
}

double segment_limit(const Campus& campus, const std::vector<NodeId>& homes) {
  double limit = INFINITY;
  for (SegmentId id = 0; id < homes.size(); ++id) {
    double bits = 0;
    for (const SensorId sensor : campus.segments[id].sensors)
      bits += bits_to_hold(campus.metric_of(sensor).steps);
    if (homes[id] != no_node) limit = std::min(limit, campus.segments[id].mbps * 1e6 / bits);
  }
  return limit;
}

// Empty if some relay with a parent does not lead to the collector.
std::optional<std::map<Direction, double>> tree_bits(const Campus& campus, const std::vector<NodeId>& homes,
                                                     const std::vector<NodeId>& parent) {
  for (NodeId start = 1; start < parent.size(); ++start) {
    NodeId node = parent[start] == no_node ? collector_node : start;
    for (std::size_t hops = 0; node != collector_node; node = parent[node]) {
      if (node == no_node || ++hops > parent.size()) return std::nullopt;
    }
  }
  std::map<Direction, double> bits;
  for (const auto& [series, relays] : homes_by_series(campus, homes)) {
    std::set<NodeId> senders{collector_node};
    for (NodeId node : relays) {
      for (; senders.insert(node).second; node = parent[node])
        bits[{node, parent[node]}] += record_bits(campus, series);
    }
  }
  return bits;
}

std::set<NodeId> nodes_with_a_path(const std::map<Direction, double>& capacity) {
  std::set<NodeId> reached{collector_node};
  for (std::size_t before = 0; std::exchange(before, reached.size()) != reached.size();) {
    for (const auto& [direction, rate] : capacity) {
      if (reached.contains(direction.second)) reached.insert(direction.first);
    }
  }
  return reached;
}

}  // namespace

double plain_bound(const Campus& campus) {
  const std::map<Direction, double> capacity = bits_per_s(campus, stated_rates(campus));
  const std::vector<NodeId> homes = first_relays(campus);
  LinearProgram program;
  const int rate = program.add_variable(-1);
  program.add_at_most(Terms{{rate, 1}}, segment_limit(campus, homes));
  std::map<Direction, Terms> load;
  for (const auto& [series, relays] : homes_by_series(campus, homes)) {
    std::map<Direction, int> records;
    for (const auto& [direction, limit] : capacity) {
      load[direction].push_back({records[direction] = program.add_variable(0), record_bits(campus, series)});
    }
    for (const NodeId home : relays) {
      std::vector<Terms> net_outflow(campus.nodes.size());
      net_outflow[home].push_back({rate, -1});
      for (const auto& [direction, shared] : records) {
        const int flow = program.add_variable(0);
        program.add_at_most(Terms{{flow, 1}, {shared, -1}}, 0);
        net_outflow[direction.first].push_back({flow, 1});
        net_outflow[direction.second].push_back({flow, -1});
      }
      for (NodeId node = 1; node < net_outflow.size(); ++node) program.add_at_least(net_outflow[node], 0);
    }
  }
  for (const auto& [direction, terms] : load) program.add_at_most(terms, capacity.at(direction));
  EXPECT_TRUE(program.solve());
  return program.value(rate);
}

double best_spanning_rate(const Campus& campus) {
  const std::vector<NodeId> homes = first_relays(campus);
  LinearProgram program;
  std::map<Direction, int> rows;
  for (const auto& [direction, limit] : bits_per_s(campus, stated_rates(campus))) {
    rows[direction] = program.add_at_most({}, limit);
  }
  std::vector<int> tree_rates;
  std::vector<NodeId> parent(campus.nodes.size(), no_node);
  const auto choose_parents = [&](const auto& again, NodeId node) -> void {
    if (node < parent.size()) {
      for (const auto& [direction, row] : rows) {
        if (direction.first != node) continue;
        parent[node] = direction.second;
        again(again, node + 1);
      }
    } else if (const auto bits = tree_bits(campus, homes, parent)) {
      Terms terms;
      for (const auto& [direction, load] : *bits) terms.push_back({rows[direction], load});
      tree_rates.push_back(program.add_variable(-1, terms));
    }
  };
  choose_parents(choose_parents, 1);
  EXPECT_TRUE(program.solve());
  double rate = 0;
  for (const int variable : tree_rates) rate += program.value(variable);
  return std::min(rate, segment_limit(campus, homes));
}

void expect_valid(const Campus& campus, const LinkRates& rates, const Plan& plan) {
  const std::map<Direction, double> capacity = bits_per_s(campus, rates);
  const std::set<NodeId> reached = nodes_with_a_path(capacity);
  std::vector<NodeId> homes;
  for (const Segment& segment : campus.segments) {
    const auto home =
        std::ranges::find_if(segment.relays, [&](NodeId relay) { return reached.contains(relay); });
    homes.push_back(home == segment.relays.end() ? no_node : *home);
  }
  ASSERT_EQ(plan.home, homes);
  ASSERT_GE(plan.trees.size(), 1);
  ASSERT_LE(plan.trees.size(), max_trees);
  EXPECT_TRUE(std::ranges::is_sorted(plan.trees, std::greater<>(), &Tree::share));
  EXPECT_GE(plan.trees.back().share, 0.001);

  double shares = 0;
  std::map<Direction, double> load;
  for (const Tree& tree : plan.trees) {
    ASSERT_EQ(tree.parent.size(), campus.nodes.size());
    for (NodeId node = 0; node < tree.parent.size(); ++node) {
      const bool has_parent = node != collector_node && reached.contains(node);
      ASSERT_TRUE(has_parent ? capacity.contains({node, tree.parent[node]}) : tree.parent[node] == no_node);
    }
    const auto bits = tree_bits(campus, homes, tree.parent);
    ASSERT_TRUE(bits) << "a tree has a loop";
    for (const auto& [direction, amount] : *bits) load[direction] += tree.share * amount;
    shares += tree.share;
  }
  EXPECT_NEAR(shares, 1, 1e-9);
  double rate = segment_limit(campus, homes);
  for (const auto& [direction, bits] : load) rate = std::min(rate, capacity.at(direction) / bits);
  EXPECT_NEAR(plan.rounds_per_s / (std::isinf(rate) ? idle_rounds_per_s : rate), 1, 1e-9);
}

}  // namespace grove::plan_test
