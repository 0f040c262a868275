#include "planner/packing.h"

#include <algorithm>
#include <map>

#include "planner/linear_program.h"
#include "planner/trees.h"

namespace grove::planning {
namespace {

constexpr std::size_t rows_per_solve = 24;
constexpr double rounding = 1e-6;

// The arcs that would be over `limit_s` of sending time a round, worst first.
std::vector<ArcId> busiest_arcs(const Network& network, const Packing& packing, double limit_s) {
  std::vector<double> busy_s = arc_bits(network, packing);
  std::vector<ArcId> arcs;
  for (ArcId arc = 0; arc < busy_s.size(); ++arc) {
    busy_s[arc] /= network.arcs[arc].bits_per_s;
    if (busy_s[arc] > limit_s) arcs.push_back(arc);
  }
  const auto kept = arcs.begin() + static_cast<std::ptrdiff_t>(std::min(arcs.size(), rows_per_solve));
  std::ranges::partial_sort(arcs, kept, std::greater<>(), [&](ArcId arc) { return busy_s[arc]; });
  arcs.erase(kept, arcs.end());
  return arcs;
}

}  // namespace

PackedTree packed(const Network& network, double share, UpArcs up) {
  std::vector<double> bits = bits_sent(network, up);
  return {share, std::move(up), std::move(bits)};
}

Packing quickest_packing(const Network& network) { return {packed(network, 1, quickest_paths(network).up)}; }

std::vector<double> arc_bits(const Network& network, const Packing& packing) {
  std::vector<double> bits(network.arcs.size());
  for (const PackedTree& tree : packing) {
    for (NodeId node = 0; node < tree.up.size(); ++node) {
      if (tree.up[node] != no_arc) bits[tree.up[node]] += tree.share * tree.bits[node];
    }
  }
  return bits;
}

double link_rate(const Network& network, const Packing& packing) {
  const std::vector<double> bits = arc_bits(network, packing);
  double rate = unlimited;
  for (ArcId arc = 0; arc < bits.size(); ++arc) {
    if (bits[arc] > 0) rate = std::min(rate, network.arcs[arc].bits_per_s / bits[arc]);
  }
  return rate;
}

Depth depth(const Network& network, const Packing& packing) {
  Depth worst;
  for (const PackedTree& tree : packing) {
    std::vector<Depth> below(network.node_count());
    for (const NodeId node : children_first(network, tree.up)) {
      const Arc& arc = network.arcs[tree.up[node]];
      Depth& above = arc.to == collector_node ? worst : below[arc.to];
      above = {std::max(above.hops, below[node].hops + 1),
               std::max(above.wait_s, below[node].wait_s + arc.hop_s)};
    }
  }
  return worst;
}

void normalize(Packing& packing) {
  double total = 0;
  for (const PackedTree& tree : packing) total += tree.share;
  for (PackedTree& tree : packing) tree.share /= total;
}

void drop_negligible(Packing& packing) {
  std::erase_if(packing, [](const PackedTree& tree) { return tree.share < least_share; });
  normalize(packing);
}

// Minimizes the busiest arc's time, in units of what it is now. Few arcs matter, so rows come as they
// overflow.
std::vector<double> reweigh(const Network& network, Packing& packing) {
  const double rate = link_rate(network, packing);
  std::vector<double> prices(network.arcs.size());
  if (rate == unlimited) return prices;
  LinearProgram program;
  std::vector<LinearProgram::Term> shares;
  shares.reserve(packing.size());
  for (std::size_t tree = 0; tree < packing.size(); ++tree) shares.push_back({program.add_variable(0), 1});
  program.add_at_least(shares, 1);
  const int busiest = program.add_variable(1);

  std::map<ArcId, int> rows;
  for (double limit_s = 0;; limit_s = program.value(busiest) / rate * (1 + rounding)) {
    bool grew = false;
    for (const ArcId arc : busiest_arcs(network, packing, limit_s)) {
      if (rows.contains(arc)) continue;
      grew = true;
      const Arc& link = network.arcs[arc];
      std::vector<LinearProgram::Term> row{{busiest, -1}};
      for (std::size_t tree = 0; tree < packing.size(); ++tree) {
        if (packing[tree].up[link.from] != arc) continue;
        row.push_back({shares[tree].index, packing[tree].bits[link.from] * rate / link.bits_per_s});
      }
      rows[arc] = program.add_at_most(row, 0);
    }
    if (!grew || !program.solve()) break;
    for (std::size_t tree = 0; tree < packing.size(); ++tree) {
      packing[tree].share = program.value(shares[tree].index);
    }
    normalize(packing);
  }
  for (const auto& [arc, row] : rows) prices[arc] = program.price(row) * rate / network.arcs[arc].bits_per_s;
  return prices;
}

// An old arc is free, so a relay whose path is whole keeps it, and a subtree that was cut off rejoins whole.
Packing adopt(const Network& network, const Plan& plan) {
  if (plan.trees.empty()) return quickest_packing(network);
  Packing packing;
  std::vector<double> cost(network.arcs.size());
  for (const Tree& tree : plan.trees) {
    std::ranges::transform(network.arcs, cost.begin(), [&](const Arc& arc) {
      return arc.from < tree.parent.size() && tree.parent[arc.from] == arc.to ? 0 : arc.hop_s;
    });
    packing.push_back(packed(network, tree.share, cheapest_paths(network, cost).up));
  }
  return packing;
}

}  // namespace grove::planning
