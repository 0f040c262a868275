#include "planner/trees.h"

#include <algorithm>
#include <queue>
#include <utility>

namespace grove::planning {

namespace {

// Dijkstra's algorithm with a `foresight` of 1, and Prim's with 0.
PathTree grow_tree(const Network& network, std::span<const double> cost, double foresight) {
  PathTree tree{UpArcs(network.node_count(), no_arc), std::vector(network.node_count(), unlimited)};
  using Candidate = std::pair<double, NodeId>;
  std::priority_queue<Candidate, std::vector<Candidate>, std::greater<>> nearest;
  std::vector<bool> joined(network.node_count());
  tree.distance[collector_node] = 0;
  nearest.emplace(0, collector_node);
  while (!nearest.empty()) {
    const auto [distance, node] = nearest.top();
    nearest.pop();
    if (joined[node]) continue;
    joined[node] = true;
    for (const ArcId down : network.arcs_from(node)) {
      const NodeId child = network.arcs[down].to;
      const double through = foresight * distance + cost[reverse(down)];
      if (joined[child] || through >= tree.distance[child]) continue;
      tree.distance[child] = through;
      tree.up[child] = reverse(down);
      nearest.emplace(through, child);
    }
  }
  return tree;
}

}  // namespace

PathTree cheapest_paths(const Network& network, std::span<const double> cost) {
  return grow_tree(network, cost, 1);
}

UpArcs cheapest_arcs(const Network& network, std::span<const double> cost) {
  return grow_tree(network, cost, 0).up;
}

PathTree quickest_paths(const Network& network) {
  std::vector<double> hop_s(network.arcs.size());
  std::ranges::transform(network.arcs, hop_s.begin(), &Arc::hop_s);
  return cheapest_paths(network, hop_s);
}

std::vector<NodeId> children_first(const Network& network, const UpArcs& up) {
  std::vector<NodeId> order;
  order.reserve(up.size());
  for (std::vector<NodeId> stack{collector_node}; !stack.empty();) {
    const NodeId node = stack.back();
    stack.pop_back();
    if (node != collector_node) order.push_back(node);
    for (const ArcId down : network.arcs_from(node)) {
      if (up[network.arcs[down].to] == reverse(down)) stack.push_back(network.arcs[down].to);
    }
  }
  std::ranges::reverse(order);
  return order;
}

// Each home adds its class's bits, and they are taken off again where it meets the class's previous home in
// depth-first order. That place is the previous home's first unfinished ancestor (Tarjan's offline rule).
std::vector<double> bits_sent(const Network& network, const UpArcs& up) {
  std::vector<double> bits = network.local_bits;
  std::vector<NodeId> previous_home(network.classes.size(), no_node);
  std::vector<NodeId> finished_into(up.size(), no_node);
  const auto unfinished_ancestor = [&](NodeId node) {
    NodeId top = node;
    while (finished_into[top] != no_node) top = finished_into[top];
    while (node != top) node = std::exchange(finished_into[node], top);
    return top;
  };
  for (const NodeId node : children_first(network, up)) {
    for (const std::uint32_t index : network.classes_at[node]) {
      bits[node] += network.classes[index].bits;
      const NodeId previous = std::exchange(previous_home[index], node);
      if (previous != no_node) bits[unfinished_ancestor(previous)] -= network.classes[index].bits;
    }
    finished_into[node] = network.arcs[up[node]].to;
    bits[finished_into[node]] += bits[node];
  }
  bits[collector_node] = 0;
  return bits;
}

}  // namespace grove::planning
