// How close plans and repairs come to the bound, how deep their trees are, and how long they take.
//   build/bench/plan_quality campus.json 500:1 500:2

#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "campuses.h"
#include "planner/bound.h"
#include "planner/packing.h"
#include "planner/weak_points.h"

namespace grove::plan_bench {
namespace {

using namespace planning;

NodeId busiest_relay(const Network& network, const Packing& packing) {
  const std::vector<double> bits = arc_bits(network, packing);
  std::vector<double> received(network.node_count());
  for (ArcId arc = 0; arc < bits.size(); ++arc) received[network.arcs[arc].to] += bits[arc];
  return std::max_element(received.begin() + 1, received.end()) - received.begin();
}

// The repaired rate as a share of a fresh plan's, and the time taken.
std::string repair(const Campus& campus, const Plan& previous, const std::vector<NodeId>& lost) {
  LinkRates rates = stated_rates(campus);
  for (const NodeId relay : lost) take_down(campus, relay, rates);
  Plan plan;
  const double time_ms = milliseconds_for([&] { plan = repair_plan(campus, rates, previous); });
  return fmt::format("{:5.1f}% {:5.1f}ms", 100 * plan.rounds_per_s / make_plan(campus, rates).rounds_per_s,
                     time_ms);
}

void measure(const Campus& campus) {
  const LinkRates rates = stated_rates(campus);
  Plan plan;
  Bound bound;
  const double plan_ms = milliseconds_for([&] { plan = make_plan(campus, rates); });
  const double bound_ms = milliseconds_for([&] { bound = flow_bound(campus, rates, plan); });
  const Network network(campus, rates);
  const Packing packing = adopt(network, plan);
  const Depth depth = planning::depth(network, packing);
  const Depth least = planning::depth(network, quickest_packing(network));
  std::vector<NodeId> tenth;
  std::mt19937 dice;
  for (NodeId relay = collector_node + 1; relay < network.node_count(); ++relay) {
    if (dice() % 10 == 0) tenth.push_back(relay);
  }

  fmt::print("{:24} bound {:8.1f}{} {:5.0f}ms | plan {:5.1f}% {:7.1f}ms {:2} trees {:3} hops {:4.1f}x wait",
             campus.name, bound.rounds_per_s, bound.tight() ? ' ' : '?', bound_ms,
             100 * plan.rounds_per_s / bound.rounds_per_s, plan_ms, plan.trees.size(), depth.hops,
             depth.wait_s / least.wait_s);
  fmt::print(" | repair busiest {} tenth {} afresh {}\n",
             repair(campus, plan, {busiest_relay(network, packing)}), repair(campus, plan, tenth),
             repair(campus, {}, {}));
}

}  // namespace
}  // namespace grove::plan_bench

int main(int argc, char** argv) {
  return grove::plan_bench::for_each_campus(argc, argv, grove::plan_bench::measure);
}
