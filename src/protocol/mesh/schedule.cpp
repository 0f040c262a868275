#include "protocol/mesh/schedule.h"

#include <algorithm>
#include <numeric>

#include "model/moments/partial.h"
#include "planner/plan.h"

namespace grove {

namespace {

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

Schedule::Schedule(const Orders& orders) : block_rounds_(orders.tempo.block_rounds) {
  const std::vector<std::uint32_t> turns = checked_turns(orders);
  turns_by_tree_.resize(turns.size());
  const std::int64_t total = std::accumulate(turns.begin(), turns.end(), std::int64_t{0});
  std::vector<std::int64_t> owed(turns.size());
  for (std::int64_t turn = 0; turn < total; ++turn) {
    for (std::size_t tree = 0; tree < turns.size(); ++tree) owed[tree] += turns[tree];
    const auto chosen = static_cast<std::size_t>(std::ranges::max_element(owed) - owed.begin());
    owed[chosen] -= total;
    tree_by_turn_.push_back(static_cast<std::uint8_t>(chosen));
    turns_by_tree_[chosen].push_back(static_cast<std::uint16_t>(turn));
  }
}

Round Schedule::next_round_of(std::uint32_t tree, Round round) const {
  if (round >= no_round || tree_of(round) == tree) return std::min(round, no_round);
  const Round block = round / block_rounds_;
  const Round turn = block % tree_by_turn_.size();
  const std::vector<std::uint16_t>& turns = turns_by_tree_[tree];
  const auto next = std::ranges::lower_bound(turns, turn);
  const Round next_turn = next != turns.end() ? *next : turns.front() + tree_by_turn_.size();
  return std::min((block - turn + next_turn) * block_rounds_, no_round);
}

}  // namespace grove
