#include "protocol/mesh/schedule.h"

#include <algorithm>
#include <numeric>

#include "model/moments/partial.h"
#include "planner/plan.h"

namespace grove {

namespace {

// A block makes 1.236 laps, which is twice the golden ratio's 0.618. No fraction is close to that.
constexpr Uint128 places_per_block = Uint128{0x9E37'79B9'7F4A'7C15} * 2;

std::vector<std::uint32_t> checked_turns(const Orders& orders) {
  const Tempo& tempo = orders.tempo;
  require_format(tempo.block_rounds > 0 && tempo.block_rounds <= max_partial_rounds &&
                     tempo.window_rounds > 0 && tempo.window_rounds <= max_window_rounds &&
                     tempo.window_ms <= max_window_ms,
                 "orders with an impossible tempo");
  require_format(!orders.trees.empty() && orders.trees.size() <= max_trees && orders.credit.is_in_range() &&
                     orders.first_tree % max_trees == 0 && orders.first_tree < max_first_tree,
                 "orders with an impossible number of trees");
  std::vector<std::uint32_t> turns;
  for (const TreeRole& role : orders.trees) {
    require_format(role.turns > 0 && role.turns <= Schedule::max_turns, "orders with an impossible share");
    turns.push_back(role.turns);
  }
  return turns;
}

}  // namespace

Schedule::Schedule(const Orders& orders) {
  const std::vector<std::uint32_t> turns = checked_turns(orders);
  const std::uint32_t total = std::accumulate(turns.begin(), turns.end(), 0U);
  for (Uint128 before = 0; const std::uint32_t own : turns) {
    arc_starts_.push_back(static_cast<Place>((before << 64) / total));
    before += own;
  }
  set_block_rounds(orders.tempo.block_rounds);
}

void Schedule::set_block_rounds(std::uint32_t rounds) {
  block_rounds_ = rounds;
  step_ = static_cast<Place>(places_per_block / rounds);
}

std::uint32_t Schedule::tree_of(Round round) const {
  const auto next_arc = std::ranges::upper_bound(arc_starts_, place_of(round));
  return static_cast<std::uint32_t>(next_arc - arc_starts_.begin() - 1);
}

// How many rounds later the place is reached or passed. It is at least one.
Round Schedule::steps_to(Place place, Round round) const { return (place - place_of(round) - 1) / step_ + 1; }

Round Schedule::run_end(Round round) const {
  const Round block_end = round - round % block_rounds_ + block_rounds_;
  if (arc_starts_.size() == 1) return block_end;
  return std::min(block_end, round + steps_to(arc_starts_[(tree_of(round) + 1) % arc_starts_.size()], round));
}

// An arc that is shorter than a step is passed over in some laps.
Round Schedule::next_round_of(std::uint32_t tree, Round round) const {
  while (round < no_round && tree_of(round) != tree) round += steps_to(arc_starts_[tree], round);
  return std::min(round, no_round);
}

}  // namespace grove
