#pragma once

#include <functional>
#include <span>
#include <vector>

#include "planner/network.h"

namespace grove::planning {

using NodeSet = std::vector<NodeId>;

// A flow towards the collector, by augmenting paths. The planner asks for thousands of small flows, so each
// costs only as much as it visits: a library's maximum flow would touch the whole network every time.
class Flow {
 public:
  using Capacity = std::function<double(ArcId)>;

  Flow(const Network& network, std::size_t max_work);

  // Adds up to `amount` from `source` to any sink, and returns what did not fit. If that is above 0,
  // stuck() is a set around the source whose every way out is full.
  double send(NodeId source, double amount, const Capacity& capacity);
  const NodeSet& stuck() const { return reached_; }

  // Sends supply[node] from every node at once, trying each of `stages` (growing capacities) in turn.
  // Returns the connected sets that could not send it all.
  std::vector<NodeSet> send_all(std::span<const double> supply, std::span<const Capacity> stages);

  // Once a relay is known to get an amount to the collector, reaching it is as good as reaching the
  // collector. Taking relays in scattered() order keeps the nearest such sink close, even on a ring.
  void add_sink(NodeId node);
  void remove_sinks();

  double on(ArcId arc) const { return net_[arc]; }            // Negative against the flow.
  std::span<const ArcId> used_arcs() const { return used_; }  // May repeat.
  void clear();

  std::size_t work() const { return work_; }
  // From then on nothing is sent and nothing is stuck, so an answer of 0 proves nothing.
  bool exhausted() const { return work_ >= max_work_; }

 private:
  enum class Role : std::uint8_t { relay, sink, blocked };

  NodeId find_sink(NodeId source, double least, const Capacity& capacity);
  NodeSet unblock_around(NodeId node);

  const Network& network_;
  std::vector<double> hops_;  // To the collector.
  std::vector<double> net_;
  std::vector<ArcId> used_;
  std::vector<Role> role_;
  NodeSet sinks_;
  NodeSet reached_;
  std::vector<ArcId> reached_by_;
  std::vector<std::pair<double, NodeId>> frontier_;
  std::size_t work_ = 0;
  std::size_t max_work_;
};

// A sort key that puts nodes in a fixed order that looks random (Fibonacci hashing).
inline std::uint32_t scattered(NodeId node) { return node * 0x9E3779B9U; }

// The arcs from the set to the rest of the network.
std::vector<ArcId> arcs_out_of(const Network& network, NodeSet nodes);

}  // namespace grove::planning
