#pragma once

#include <vector>

#include "planner/packing.h"
#include "planner/subtrees.h"

namespace grove::planning {

// What a packing is judged by: the sum over arcs of utilization ^ (2 ^ squarings), plus a price on waits.
struct Objective {
  double rounds_per_s = 0;  // At which utilization is measured.
  int squarings = 0;
  double wait_price = 0;               // For adding the quickest tree's mean wait to the relays' mean wait.
  double ceiling = unlimited;          // No move may raise a utilization above this.
  std::span<const double> bit_prices;  // By arc. If given, they replace utilization per bit.
};

// Local search. A move cuts one arc of a tree and joins the loose subtree on somewhere else, through any of
// its relays: the arcs between that relay and the subtree's old top are reversed.
class Regrafter {
 public:
  // Effort is counted in steps, not time, so that plans are the same on every machine.
  Regrafter(const Network& network, std::size_t max_steps);

  // Makes the best move, if one helps, at each arc of each tree, last tree first. Returns the gain.
  double sweep(Packing& packing, const Objective& objective, std::size_t most_trees = max_trees);

  bool exhausted() const { return steps_ >= max_steps_; }
  void allow(std::size_t more_steps) { max_steps_ = steps_ + more_steps; }

 private:
  struct Move {
    ArcId exit = no_arc;       // The subtree's new arc to the rest of the tree.
    NodeId meeting = no_node;  // Where its old and new paths join.
    double gain = 0;
  };

  NodeId parent(NodeId node) const { return network_.arcs[tree_->up[node]].to; }
  double congestion(ArcId arc, double bits) const;
  double cost_of_adding(ArcId arc, double bits, double relays);
  template <class Keep>
  double narrow(std::vector<Subtree::Part>& parts, Keep keep);

  Move best_move(NodeId top);
  double gain_of_leaving(NodeId top, std::size_t arcs);
  void try_exit(NodeId top, ArcId exit, double spent, Move& best);
  double cost_of_reversing(NodeId top, NodeId node);
  void apply(NodeId top, const Move& move);
  void reparent(NodeId node, ArcId arc, NodeId meeting);
  void send(NodeId node, double bits);

  const Network& network_;
  std::size_t steps_ = 0;
  std::size_t max_steps_;
  double quickest_wait_s_ = 0;  // Summed over relays.

  Objective objective_;
  std::vector<double> arc_bits_;
  std::vector<double> utilization_per_bit_;
  PackedTree* tree_ = nullptr;
  std::vector<Subtree> below_;

  // The path up from the loose subtree, priced only as far as some move has needed.
  std::vector<double> leaving_gains_;  // By the number of its arcs that the subtree leaves.
  NodeId priced_to_ = no_node;
  std::vector<Subtree::Part> leaving_parts_;

  std::vector<Subtree::Part> moving_parts_;
  std::vector<std::pair<NodeId, double>>
      entrances_;  // Relays of the loose subtree, and the cost of reversing up to them.
  std::vector<std::size_t> loose_in_search_;  // By node. Ends most checks for loops early.
  std::size_t search_ = 0;
};

}  // namespace grove::planning
