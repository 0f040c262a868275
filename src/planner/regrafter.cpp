#include "planner/regrafter.h"

#include <algorithm>
#include <functional>

#include "planner/trees.h"

namespace grove::planning {
namespace {

constexpr double least_gain = 1e-7;
constexpr double least_utilization = 1e-4;  // Lower ones would underflow when raised.
constexpr std::size_t max_parts = 20'000'000;

// Limits on the search for moves that reverse arcs.
constexpr double congestion_worth_reversals = 0.1;
constexpr double price_worth_reversals = 0.001;
constexpr std::size_t max_entrances = 128;
constexpr std::size_t arcs_relieved_by_reversals = 16;

}  // namespace

Regrafter::Regrafter(const Network& network, std::size_t max_steps)
    : network_(network), max_steps_(max_steps), loose_in_search_(network.node_count()) {
  for (const double wait_s : quickest_paths(network).distance) {
    if (wait_s != unlimited) quickest_wait_s_ += wait_s;
  }
}

double Regrafter::sweep(Packing& packing, const Objective& objective, std::size_t most_trees) {
  objective_ = objective;
  arc_bits_ = arc_bits(network_, packing);
  utilization_per_bit_.assign(objective.bit_prices.begin(), objective.bit_prices.end());
  if (utilization_per_bit_.empty()) {
    for (const Arc& arc : network_.arcs)
      utilization_per_bit_.push_back(objective.rounds_per_s / arc.bits_per_s);
  }

  double gain = 0;
  for (auto tree = packing.rbegin(); tree != packing.rend() && most_trees-- > 0 && !exhausted(); ++tree) {
    tree_ = &*tree;
    const std::size_t parts = count_subtrees(network_, tree->up, max_parts, below_);
    steps_ += parts + network_.arcs.size();
    if (parts > max_parts) continue;
    for (const NodeId top : children_first(network_, tree->up)) {
      if (exhausted()) break;
      const Move move = best_move(top);
      if (move.exit == no_arc) continue;
      apply(top, move);
      gain += move.gain;
    }
  }
  return gain;
}

double Regrafter::congestion(ArcId arc, double bits) const {
  double cost = std::max(bits * utilization_per_bit_[arc], least_utilization);
  for (int squared = 0; squared < objective_.squarings; ++squared) cost *= cost;
  return cost;
}

// Negative amounts take load off.
double Regrafter::cost_of_adding(ArcId arc, double bits, double relays) {
  ++steps_;
  const double waits =
      objective_.wait_price * tree_->share * relays * network_.arcs[arc].hop_s / quickest_wait_s_;
  if (bits == 0) return waits;
  const double after = arc_bits_[arc] + tree_->share * bits;
  if (bits > 0 && after * utilization_per_bit_[arc] > objective_.ceiling) return unlimited;
  return waits + (congestion(arc, after) - congestion(arc, arc_bits_[arc]));
}

// Drops the parts that `keep` refuses, and returns the bits of the rest.
template <class Keep>
double Regrafter::narrow(std::vector<Subtree::Part>& parts, Keep keep) {
  steps_ += parts.size();
  std::erase_if(parts, std::not_fn(keep));
  double bits = 0;
  for (const Subtree::Part& part : parts) bits += network_.classes[part.series_class].bits;
  return bits;
}

Regrafter::Move Regrafter::best_move(NodeId top) {
  ++search_;
  leaving_gains_.assign(1, 0);
  priced_to_ = top;
  leaving_parts_ = below_[top].parts;
  const ArcId cut = tree_->up[top];
  const double heat = congestion(cut, arc_bits_[cut]);
  const bool may_reverse =
      heat > (objective_.bit_prices.empty() ? congestion_worth_reversals : price_worth_reversals);
  Move best;
  const auto is_promising = [&](double spent) {
    return spent < gain_of_leaving(top, arcs_relieved_by_reversals) - best.gain;
  };
  entrances_.assign(1, {top, 0});
  for (std::size_t next = 0; next < entrances_.size(); ++next) {
    const auto [node, spent] = entrances_[next];
    loose_in_search_[node] = search_;
    for (const ArcId arc : network_.arcs_from(node)) {
      if (arc == tree_->up[node]) continue;
      const NodeId neighbour = network_.arcs[arc].to;
      if (tree_->up[neighbour] != reverse(arc)) {
        const double total = spent + cost_of_adding(arc, tree_->bits[top], below_[top].relays);
        if (node == top ? total < unlimited : is_promising(total)) try_exit(top, arc, total, best);
      } else if (may_reverse && entrances_.size() < max_entrances) {
        const double total = spent + cost_of_reversing(top, neighbour);
        if (is_promising(total)) entrances_.emplace_back(neighbour, total);
      }
    }
  }
  return best;
}

// An arc above the subtree is rid of a class only if all of its homes below that arc are leaving.
double Regrafter::gain_of_leaving(NodeId top, std::size_t arcs) {
  const Subtree& loose = below_[top];
  for (NodeId& node = priced_to_; leaving_gains_.size() <= arcs && node != collector_node;
       node = parent(node)) {
    const auto goes = [&](auto part) { return below_[node].homes_of(part.series_class) == part.homes; };
    const double bits = loose.whole_bits + narrow(leaving_parts_, goes);
    leaving_gains_.push_back(leaving_gains_.back() - cost_of_adding(tree_->up[node], -bits, -loose.relays));
  }
  return leaving_gains_[std::min(arcs, leaving_gains_.size() - 1)];
}

// Nothing changes above where the old and the new path meet. Below it, an arc on the new path gains the
// classes that it does not carry yet.
void Regrafter::try_exit(NodeId top, ArcId exit, double spent, Move& best) {
  const NodeId first = network_.arcs[exit].to;
  NodeId meeting = top;
  std::size_t arcs_left = 0;
  for (NodeId other = first; other != meeting; ++steps_) {
    if (loose_in_search_[other] == search_) return;
    if (below_[other].relays <= below_[meeting].relays) {
      other = parent(other);
    } else {
      meeting = parent(meeting);
      ++arcs_left;
    }
  }
  if (meeting == top) return;  // It would close a loop.

  const Subtree& loose = below_[top];
  const double relief = gain_of_leaving(top, arcs_left);
  const double to_beat = std::max(best.gain, least_gain * (1 + relief));
  double gain = relief - spent;
  if (gain > to_beat) moving_parts_ = loose.parts;
  for (NodeId node = first; node != meeting && gain > to_beat; node = parent(node)) {
    const auto is_new = [&](auto part) { return below_[node].homes_of(part.series_class) == 0; };
    gain -= cost_of_adding(tree_->up[node], loose.whole_bits + narrow(moving_parts_, is_new), loose.relays);
  }
  if (gain > to_beat) best = {exit, meeting, gain};
}

// Reversed, the arc of `node` carries all of the loose subtree but what is below `node`.
double Regrafter::cost_of_reversing(NodeId top, NodeId node) {
  const Subtree& loose = below_[top];
  const Subtree& inner = below_[node];
  moving_parts_ = inner.parts;
  const auto is_only_inner = [&](auto part) { return loose.homes_of(part.series_class) == part.homes; };
  const double bits = tree_->bits[top] - inner.whole_bits - narrow(moving_parts_, is_only_inner);
  const ArcId arc = tree_->up[node];
  return cost_of_adding(arc, -tree_->bits[node], -inner.relays) +
         cost_of_adding(reverse(arc), bits, loose.relays - inner.relays);
}

void Regrafter::apply(NodeId top, const Move& move) {
  for (ArcId arc = move.exit;;) {
    const NodeId node = network_.arcs[arc].from;
    const ArcId old = tree_->up[node];
    reparent(node, arc, move.meeting);
    if (node == top) return;
    arc = reverse(old);
  }
}

void Regrafter::reparent(NodeId node, ArcId arc, NodeId meeting) {
  const auto update_ancestors = [&](void (Subtree::*change)(const Network&, const Subtree&)) {
    for (NodeId above = parent(node); above != meeting; above = parent(above)) {
      (below_[above].*change)(network_, below_[node]);
      double bits = below_[above].whole_bits;
      for (const Subtree::Part& part : below_[above].parts) bits += network_.classes[part.series_class].bits;
      steps_ += 1 + below_[above].parts.size() / 4;
      send(above, bits);
    }
  };
  const double bits = tree_->bits[node];
  update_ancestors(&Subtree::remove);
  send(node, 0);
  tree_->up[node] = arc;
  send(node, bits);
  update_ancestors(&Subtree::add);
}

void Regrafter::send(NodeId node, double bits) {
  arc_bits_[tree_->up[node]] += tree_->share * (bits - tree_->bits[node]);
  tree_->bits[node] = bits;
}

}  // namespace grove::planning
