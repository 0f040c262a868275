#include "planner/packer.h"

#include <array>
#include <cmath>

#include "planner/trees.h"

namespace grove::planning {
namespace {

// These were chosen on generated campuses of every shape; journal/tree-packing.md has the trials.
constexpr double near_goal = 0.995;   // Not worth another tree.
constexpr double at_goal = 0.9995;    // Not worth another sweep.
constexpr double tree_worth = 0.003;  // The share of the rate that a tree must add.
constexpr int max_misses = 8;

// Congestion is priced at utilization ^ 8 first, and at last ^ 64, which sees only the fullest links.
constexpr int gentle_squarings = 3;
constexpr int steep_squarings = 6;
constexpr double balancing_wait_price = 0.05;

// The best shares starve a tree that is not good yet, and then no move in it would seem to help.
constexpr double share_inertia = 0.2;
constexpr double share_spread = 0.1;

// At this price a relay would as soon double its wait as fill an empty link to 60%.
constexpr double tidy_wait_price_per_relay = 0.02;
constexpr std::array shaking_wait_prices{8.0, 2.0, 0.5, 4.0, 1.0, 0.1};
constexpr std::size_t relays_per_shake = 8;  // A small campus has little to gain.
constexpr double good_stretch = 1.3;         // The longest wait, over the quickest tree's.
constexpr double wait_worth = 0.05;          // The share of it that a shake must save.
constexpr int max_tidy_sweeps = 8;
constexpr double settled_gain = 0.02;

}  // namespace

Packer::Packer(const Network& network, double goal, std::size_t steps)
    : network_(network), goal_(goal), regrafter_(network, steps) {}

double Packer::useful_rate(const Packing& packing) const {
  return std::min(goal_, link_rate(network_, packing));
}

bool Packer::is_near_goal(const Packing& packing) const { return useful_rate(packing) >= goal_ * near_goal; }

void Packer::refine(Packing& packing) {
  Packing trial = packing;
  for (int squarings = gentle_squarings; squarings <= steep_squarings; ++squarings) {
    if (useful_rate(packing) >= goal_ * at_goal || regrafter_.exhausted()) return;
    regrafter_.sweep(trial, {useful_rate(trial), squarings, balancing_wait_price});
    Packing weighed = trial;
    if (weighed.size() > 1) reweigh(network_, weighed);
    for (std::size_t tree = 0; tree < trial.size(); ++tree) {
      trial[tree].share = std::lerp(weighed[tree].share, trial[tree].share, share_inertia);
    }
    if (useful_rate(weighed) > useful_rate(packing)) packing = std::move(weighed);
  }
}

void Packer::refine_fully(Packing& packing) {
  for (double before = 0; useful_rate(packing) > before * (1 + tree_worth); refine(packing))
    before = useful_rate(packing);
}

// A new tree is a copy that the search then pulls apart from its original. Its share is what the rate lacks,
// so that it can use the thin links that the larger trees cannot. After a miss, other starts get their turn.
void Packer::grow(Packing& packing, std::size_t most_trees) {
  constexpr double boldness = 2;  // The further from the goal, the more trees are added at once.
  Packing trial = packing;
  std::size_t copies = 0;
  for (int misses = 0; misses < max_misses && trial.size() < most_trees;) {
    if (is_near_goal(packing) || regrafter_.exhausted()) return;
    const double rate = useful_rate(packing);
    const double lack = 1 - rate / goal_;
    const std::size_t batch = std::clamp<std::size_t>(boldness * lack * trial.size(), 1,
                                                      std::min(trial.size(), most_trees - trial.size()));
    for (std::size_t added = 0; added < batch; ++added) {
      const double even = 1.0 / (trial.size() + 1);
      const double lacking = std::min(std::max(lack, 3 * least_share), even);
      const std::array shares{lacking, even, lacking / 3};
      add_tree(trial, misses % 2 == 0 ? trial[copies++ % trial.size()] : tree_around_congestion(trial),
               shares[misses % shares.size()]);
    }
    refine(trial);
    Packing lean = trial;
    drop_negligible(lean);
    if (useful_rate(lean) > rate * (1 + tree_worth)) {
      packing = trial = lean;
      misses = 0;
    } else {
      ++misses;
    }
  }
}

void Packer::add_tree(Packing& packing, PackedTree tree, double share) {
  for (PackedTree& old : packing)
    old.share = (1 - share) * std::lerp(old.share, 1.0 / packing.size(), share_spread);
  tree.share = share;
  packing.push_back(std::move(tree));
  regrafter_.sweep(packing, {useful_rate(packing), gentle_squarings, balancing_wait_price}, 1);
}

// Reaches what single moves cannot, such as the other way round a long ring.
PackedTree Packer::tree_around_congestion(const Packing& packing) const {
  constexpr double empty_link_price = 0.01;
  const double rate = useful_rate(packing);
  std::vector<double> price = arc_bits(network_, packing);
  for (ArcId arc = 0; arc < price.size(); ++arc) {
    const double utilization_per_bit = rate / network_.arcs[arc].bits_per_s;
    price[arc] = (std::pow(price[arc] * utilization_per_bit, 1 << gentle_squarings) + empty_link_price) *
                 utilization_per_bit;
  }
  return packed(network_, 0, cheapest_arcs(network_, price));
}

// Column generation, with the local search as its oracle.
void Packer::follow_prices(Packing& packing) {
  constexpr int max_rounds = 40;
  constexpr int max_sweeps = 4;
  constexpr double price_inertia = 0.5;  // The program's own prices jump from link to link.
  constexpr double slight = 1e-4;
  Packing pool = packing;
  std::vector<double> prices;
  for (int round = 0; round < max_rounds && !is_near_goal(packing) && !regrafter_.exhausted(); ++round) {
    const std::vector<double> latest = reweigh(network_, pool);
    if (prices.empty()) prices = latest;
    for (ArcId arc = 0; arc < prices.size(); ++arc)
      prices[arc] = std::lerp(latest[arc], prices[arc], price_inertia);
    Packing lean = pool;
    drop_negligible(lean);
    if (lean.size() <= max_trees && useful_rate(lean) > useful_rate(packing) * (1 + tree_worth))
      packing = lean;

    Packing alone{lean[round % lean.size()]};
    normalize(alone);
    for (int sweep = 0; sweep < max_sweeps; ++sweep) {
      if (regrafter_.sweep(alone, {.wait_price = slight, .bit_prices = prices}) < slight) break;
    }
    alone.front().share = 0;
    pool.push_back(std::move(alone.front()));
  }
}

void Packer::thin_out(Packing& packing) {
  drop_negligible(packing);
  const double least_rate = useful_rate(packing) * (1 - tree_worth);
  while (packing.size() > 1 && !regrafter_.exhausted()) {
    Packing fewer = packing;
    fewer.erase(std::ranges::min_element(fewer, {}, &PackedTree::share));
    normalize(fewer);
    refine(fewer);
    drop_negligible(fewer);
    if (useful_rate(fewer) < least_rate) return;
    packing = std::move(fewer);
  }
}

void Packer::settle(Packing& packing) {
  constexpr double full = 1 + 1e-9;
  const Objective objective{useful_rate(packing), gentle_squarings,
                            tidy_wait_price_per_relay * network_.node_count(), full};
  for (int sweep = 0; sweep < max_tidy_sweeps; ++sweep) {
    if (regrafter_.sweep(packing, objective) < settled_gain) return;
  }
}

// Where links are full, no single move can shorten a path. So shake: let waits win, whatever that
// overloads, and then win the rate back.
void Packer::tidy(Packing& packing) {
  settle(packing);
  const double rate = useful_rate(packing);
  const double good_wait_s = good_stretch * depth(network_, quickest_packing(network_)).wait_s;
  const std::size_t shakes = std::min(shaking_wait_prices.size(), network_.node_count() / relays_per_shake);
  for (const double price_per_relay : std::span(shaking_wait_prices).first(shakes)) {
    const double wait_s = depth(network_, packing).wait_s;
    if (wait_s <= good_wait_s || regrafter_.exhausted()) return;
    Packing trial = packing;
    double price = price_per_relay * network_.node_count();
    for (int squarings = 1; squarings <= gentle_squarings; ++squarings, price /= 4) {
      regrafter_.sweep(trial, {rate, squarings, price});
    }
    refine(trial);
    drop_negligible(trial);
    if (useful_rate(trial) < rate * (1 - tree_worth)) continue;
    settle(trial);
    if (depth(network_, trial).wait_s < wait_s * (1 - wait_worth)) packing = std::move(trial);
  }
}

}  // namespace grove::planning
