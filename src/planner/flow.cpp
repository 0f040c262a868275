#include "planner/flow.h"

#include <algorithm>

#include "planner/trees.h"

namespace grove::planning {
namespace {

constexpr double rounding = 1e-9;  // Parts of an amount this small count as nothing.
constexpr double haste = 2;        // A search weighs the hops to go this much more than the hops gone.

}  // namespace

Flow::Flow(const Network& network, std::size_t max_work)
    : network_(network),
      hops_(cheapest_paths(network, std::vector(network.arcs.size(), 1.0)).distance),
      net_(network.arcs.size()),
      role_(network.node_count(), Role::relay),
      reached_by_(network.node_count(), no_arc),
      max_work_(max_work) {
  role_[collector_node] = Role::sink;
}

double Flow::send(NodeId source, double amount, const Capacity& capacity) {
  const double least = amount * rounding;
  while (amount > least && !exhausted()) {
    const NodeId sink = find_sink(source, least, capacity);
    if (sink == no_node) return amount;
    const auto along_path = [&](auto visit) {
      for (NodeId node = sink; node != source; node = network_.arcs[reached_by_[node]].from) {
        visit(reached_by_[node]);
      }
    };
    double sent = amount;
    along_path([&](ArcId arc) { sent = std::min(sent, capacity(arc) - net_[arc]); });
    along_path([&](ArcId arc) {
      if (net_[arc] == 0) used_.insert(used_.end(), {arc, reverse(arc)});
      net_[arc] += sent;
      net_[reverse(arc)] -= sent;
    });
    amount -= sent;
  }
  return 0;
}

NodeId Flow::find_sink(NodeId source, double least, const Capacity& capacity) {
  for (const NodeId node : reached_) reached_by_[node] = no_arc;
  reached_.assign(1, source);
  frontier_.assign(1, {haste * hops_[source], source});
  while (!frontier_.empty()) {
    std::ranges::pop_heap(frontier_, std::greater<>());
    const auto [estimate, node] = frontier_.back();
    frontier_.pop_back();
    for (const ArcId arc : network_.arcs_from(node)) {
      ++work_;
      const NodeId next = network_.arcs[arc].to;
      if (next == source || reached_by_[next] != no_arc || role_[next] == Role::blocked) continue;
      if (capacity(arc) - net_[arc] <= least) continue;
      reached_by_[next] = arc;
      reached_.push_back(next);
      if (role_[next] == Role::sink) return next;
      frontier_.emplace_back(estimate + 1 + haste * (hops_[next] - hops_[node]), next);
      std::ranges::push_heap(frontier_, std::greater<>());
    }
  }
  return no_node;
}

std::vector<NodeSet> Flow::send_all(std::span<const double> supply, std::span<const Capacity> stages) {
  std::vector<double> unsent(supply.begin(), supply.end());
  std::vector<NodeSet> short_sets;
  for (const Capacity& capacity : stages) {
    for (const NodeId home : network_.homes) {
      if (unsent[home] == 0 || role_[home] == Role::blocked) continue;
      unsent[home] = send(home, unsent[home], capacity);
      if (unsent[home] == 0) continue;
      for (const NodeId node : stuck()) role_[node] = Role::blocked;
    }
    short_sets.clear();
    for (const NodeId home : network_.homes) {
      if (role_[home] == Role::blocked) short_sets.push_back(unblock_around(home));
    }
  }
  return short_sets;
}

NodeSet Flow::unblock_around(NodeId node) {
  NodeSet joined{node};
  role_[node] = Role::relay;
  for (std::size_t next = 0; next < joined.size(); ++next) {
    for (const ArcId arc : network_.arcs_from(joined[next])) {
      const NodeId neighbour = network_.arcs[arc].to;
      if (role_[neighbour] != Role::blocked) continue;
      role_[neighbour] = Role::relay;
      joined.push_back(neighbour);
    }
  }
  return joined;
}

void Flow::add_sink(NodeId node) {
  role_[node] = Role::sink;
  sinks_.push_back(node);
}

void Flow::remove_sinks() {
  for (const NodeId node : sinks_) role_[node] = Role::relay;
  sinks_.clear();
}

void Flow::clear() {
  for (const ArcId arc : used_) net_[arc] = 0;
  used_.clear();
}

std::vector<ArcId> arcs_out_of(const Network& network, NodeSet nodes) {
  std::ranges::sort(nodes);
  std::vector<ArcId> arcs;
  for (const NodeId node : nodes) {
    for (const ArcId arc : network.arcs_from(node)) {
      if (!std::ranges::binary_search(nodes, network.arcs[arc].to)) arcs.push_back(arc);
    }
  }
  return arcs;
}

}  // namespace grove::planning
