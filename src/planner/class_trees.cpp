#include "planner/class_trees.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <queue>
#include <utility>

#include "planner/linear_program.h"
#include "planner/packing.h"

namespace grove::planning {
namespace {

constexpr double price_inertia = 0.7;
constexpr double idle_price = 1e-5;  // Among links that are not full, prefers the fast and the few.

// The program prices only one of many equally full links at a time, so every busy link gets a small price
// too.
constexpr double full_link_price = 0.003;
constexpr double steepness = 8;

constexpr std::size_t work_per_visit = 10;

// Joins the nearest home to the tree, again and again (Takahashi and Matsuyama). Prices are above 0.
std::vector<ArcId> steiner_tree(const Network& network, const std::vector<NodeId>& homes,
                                const std::vector<double>& price, std::size_t& work) {
  std::vector<double> distance(network.node_count(), unlimited);
  UpArcs up(network.node_count(), no_arc);
  std::vector<bool> is_waiting(network.node_count());
  for (const NodeId home : homes) is_waiting[home] = true;
  using Candidate = std::pair<double, NodeId>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> nearest;
  nearest.emplace(distance[collector_node] = 0, collector_node);
  std::vector<ArcId> arcs;
  for (std::size_t waiting = homes.size(); waiting > 0; work += work_per_visit) {
    const auto [reach, node] = nearest.top();
    nearest.pop();
    if (reach > distance[node]) continue;
    if (is_waiting[node]) {
      is_waiting[node] = false;
      --waiting;
      for (NodeId joined = node; distance[joined] > 0; joined = network.arcs[up[joined]].to) {
        arcs.push_back(up[joined]);
        nearest.emplace(distance[joined] = 0, joined);
      }
      continue;
    }
    for (const ArcId down : network.arcs_from(node)) {
      const NodeId child = network.arcs[down].to;
      if (reach + price[reverse(down)] >= distance[child]) continue;
      up[child] = reverse(down);
      nearest.emplace(distance[child] = reach + price[reverse(down)], child);
    }
  }
  std::ranges::sort(arcs);
  return arcs;
}

}  // namespace

// Column generation: the program mixes each class's known trees, and its prices suggest new ones.
ClassTrees pack_class_trees(const Network& network, double goal, std::size_t max_work) {
  using Terms = std::vector<LinearProgram::Term>;
  std::vector<SeriesClass> classes = network.classes;
  for (const NodeId home : network.homes) {
    if (network.local_bits[home] > 0) classes.push_back({{home}, network.local_bits[home]});
  }
  LinearProgram program;
  const int round_time = program.add_variable(1);
  const int first_class_row = static_cast<int>(network.arcs.size());  // After a row for each arc.
  for (int arc = 0; arc < first_class_row; ++arc) program.add_at_most(Terms{{round_time, -1}}, 0);
  for (std::size_t index = 0; index < classes.size(); ++index) program.add_at_least({}, 1);

  std::map<std::pair<int, std::vector<ArcId>>, int> shares;  // By class and tree.
  std::vector<double> smoothed(network.arcs.size());
  std::vector<double> utilization(network.arcs.size());
  std::vector<double> price(network.arcs.size());
  const auto time_per_bit = [&](ArcId arc) { return goal / network.arcs[arc].bits_per_s; };
  ClassTrees found;
  for (std::size_t work = 0; found.rounds_per_s < goal && work + program.work() < max_work;) {
    for (ArcId arc = 0; arc < price.size(); ++arc) {
      const double busy = std::pow(std::exchange(utilization[arc], 0), steepness);
      const double latest = program.price(static_cast<int>(arc)) + full_link_price * busy;
      smoothed[arc] = std::lerp(latest, smoothed[arc], price_inertia);
      price[arc] = (smoothed[arc] + idle_price) * time_per_bit(arc);
    }
    for (int index = 0; index < std::ssize(classes) && work < max_work; ++index) {
      const std::vector<ArcId> arcs = steiner_tree(network, classes[index].homes, price, work);
      if (shares.contains({index, arcs})) continue;
      Terms terms{{first_class_row + index, 1}};
      for (const ArcId arc : arcs)
        terms.push_back({static_cast<int>(arc), classes[index].bits * time_per_bit(arc)});
      shares[{index, arcs}] = program.add_variable(0, terms);
    }
    if (work >= max_work || !program.solve(max_work - work)) break;
    found = {goal / program.value(round_time)};
    for (const auto& [tree, share] : shares) {
      const double bits = program.value(share) * classes[tree.first].bits;
      for (const ArcId arc : tree.second)
        utilization[arc] += bits / program.value(round_time) * time_per_bit(arc);
      if (program.value(share) >= least_share)
        found.trees.push_back({{classes[tree.first].homes, bits}, tree.second});
    }
  }
  return found;
}

}  // namespace grove::planning
