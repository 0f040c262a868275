#include "planner/cut.h"

#include <algorithm>

namespace grove::planning {
namespace {

constexpr double rounding = 1e-7;

// Returns whether `relays` made a tighter cut.
bool tighten(Cut& tightest, const Network& network, const NodeSet& relays) {
  double bits = 0;
  for (const NodeId relay : relays) bits += network.local_bits[relay];
  for (const std::uint32_t index : classes_within(network, relays)) bits += network.classes[index].bits;
  double bits_per_s = 0;
  for (const ArcId arc : arcs_out_of(network, relays)) bits_per_s += network.arcs[arc].bits_per_s;
  if (bits_per_s >= tightest.rounds_per_s * bits) return false;
  tightest = {relays, bits_per_s / bits};
  return true;
}

Flow::Capacity bits_per_round(const Network& network, const Cut& cut) {
  return [&](ArcId arc) { return network.arcs[arc].bits_per_s / cut.rounds_per_s * (1 + rounding); };
}

// Each home must get all of its own series out. A home that sends more can act as a sink for the others.
void try_each_home(Cut& tightest, const Network& network, Flow& flow) {
  std::vector<double> bits = network.local_bits;
  for (const SeriesClass& series : network.classes) {
    for (const NodeId home : series.homes) bits[home] += series.bits;
  }
  NodeSet homes = network.homes;
  std::ranges::sort(homes, {}, [&](NodeId home) { return std::pair(-bits[home], scattered(home)); });
  for (const NodeId home : homes) {
    if (flow.send(home, bits[home], bits_per_round(network, tightest)) > 0) {
      tighten(tightest, network, flow.stuck());
    }
    flow.clear();
    flow.add_sink(home);
  }
  flow.remove_sinks();
}

// All homes must get their series out together, a shared series being split evenly between its homes.
void try_all_homes(Cut& tightest, const Network& network, Flow& flow) {
  std::vector<double> bits = network.local_bits;
  for (const SeriesClass& series : network.classes) {
    for (const NodeId home : series.homes) bits[home] += series.bits / series.homes.size();
  }
  const Flow::Capacity capacity = bits_per_round(network, tightest);
  for (bool tighter = true; tighter; flow.clear()) {
    tighter = false;
    for (const NodeSet& relays : flow.send_all(bits, {&capacity, 1})) {
      tighter |= tighten(tightest, network, relays);
    }
  }
}

bool all_series_share_homes(const Network& network) {
  return network.classes.size() == 1 && std::ranges::max(network.local_bits) == 0;
}

}  // namespace

Cut tight_cut(const Network& network, std::size_t max_work) {
  Cut tightest;
  if (network.homes.empty()) return {.is_bound = true};
  NodeSet everyone;
  for (NodeId node = collector_node + 1; node < network.node_count(); ++node) {
    if (network.has_path[node]) everyone.push_back(node);
  }
  tighten(tightest, network, everyone);
  Flow flow(network, max_work);
  if (!network.classes.empty()) try_each_home(tightest, network, flow);
  if (!all_series_share_homes(network)) try_all_homes(tightest, network, flow);
  tightest.is_bound = (network.classes.empty() || all_series_share_homes(network)) && !flow.exhausted();
  return tightest;
}

std::vector<std::uint32_t> classes_within(const Network& network, const NodeSet& relays) {
  std::vector<std::uint32_t> classes;
  for (const NodeId relay : relays) {
    classes.insert(classes.end(), network.classes_at[relay].begin(), network.classes_at[relay].end());
  }
  std::ranges::sort(classes);
  classes.erase(std::unique(classes.begin(), classes.end()), classes.end());
  return classes;
}

}  // namespace grove::planning
