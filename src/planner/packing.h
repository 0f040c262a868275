#pragma once

#include <vector>

#include "planner/network.h"

namespace grove::planning {

struct PackedTree {
  double share = 0;
  UpArcs up;
  std::vector<double> bits;  // bits_sent() of `up`.
};

// Spanning trees whose shares add up to 1.
using Packing = std::vector<PackedTree>;

PackedTree packed(const Network& network, double share, UpArcs up);

// The one tree in which every relay has its shortest wait.
Packing quickest_packing(const Network& network);

// By arc: the bits of an average round.
std::vector<double> arc_bits(const Network& network, const Packing& packing);

// The rounds/s at which the first link is full.
double link_rate(const Network& network, const Packing& packing);

// The worst path from a relay to the collector, by each measure.
struct Depth {
  std::uint32_t hops = 0;
  double wait_s = 0;
};
Depth depth(const Network& network, const Packing& packing);

// Scales the shares to add up to 1.
void normalize(Packing& packing);

// A tree with a smaller share costs more at run time than it carries.
inline constexpr double least_share = 0.004;
void drop_negligible(Packing& packing);

// Gives the trees the shares with the highest rate. Some may get 0.
// Returns, by arc, what one more bit a round would cost in parts of that rate.
std::vector<double> reweigh(const Network& network, Packing& packing);

// The trees of `plan`, changed only where they must be to span the network.
// quickest_packing() if it has none.
Packing adopt(const Network& network, const Plan& plan);

}  // namespace grove::planning
