#include "protocol/mesh/schedule.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace grove {
namespace {

Orders random_orders() {
  Orders orders{.tempo = {.block_rounds = *rc::gen::element(1U, 2U, 4U, 64U)}};
  for (auto left = *rc::gen::inRange(1, 7); left > 0; --left)
    orders.trees.push_back({*rc::gen::inRange(1U, 30U)});
  return orders;
}

// How many of the rounds start, start + period and so on each tree gets, beyond or short of its share.
double worst_excess(const Orders& orders, Round start, Round period, Round count) {
  const Schedule schedule(orders);
  std::vector<double> rounds(orders.trees.size());
  for (Round index = 0; index < count; ++index) ++rounds[schedule.tree_of(start + index * period)];
  double turns = 0;
  for (const TreeRole& role : orders.trees) turns += role.turns;
  double worst = 0;
  for (std::size_t tree = 0; tree < rounds.size(); ++tree)
    worst = std::max(worst,
                     std::abs(rounds[tree] - static_cast<double>(count) * orders.trees[tree].turns / turns));
  return worst;
}

TEST(Schedule, FindsEachTreesNextRoundAndTheEndOfEachRun) {
  EXPECT_TRUE(rc::check([](std::uint32_t start) {
    const Orders orders = random_orders();
    const Schedule schedule(orders);
    for (Round round = start; round < Round{start} + 300; ++round) {
      const auto tree = static_cast<std::uint32_t>(round % orders.trees.size());
      Round next = round;
      while (schedule.tree_of(next) != tree) ++next;
      RC_ASSERT(schedule.next_round_of(tree, round) == next);

      const Round end = schedule.run_end(round);
      RC_ASSERT(end > round);
      RC_ASSERT((end - 1) / orders.tempo.block_rounds == round / orders.tempo.block_rounds);
      for (Round later = round; later < end; ++later)
        RC_ASSERT(schedule.tree_of(later) == schedule.tree_of(round));
    }
    RC_ASSERT(schedule.next_round_of(0, no_round) == no_round);
  }));
}

TEST(Schedule, GivesEachTreeItsShareOfAnyStretchOfRounds) {
  EXPECT_TRUE(rc::check([](std::uint32_t start) {
    const Orders orders = random_orders();
    const auto count = *rc::gen::inRange<Round>(1, 20'000);
    RC_ASSERT(worst_excess(orders, start, 1, count) <=
              orders.tempo.block_rounds / 2.0 + 8 + 0.002 * static_cast<double>(count));
  }));
}

TEST(Schedule, SharesOutReadingsThatComeInEveryNthRound) {
  for (const std::uint32_t block : {1U, 4U, 16U}) {
    for (const Round period : {2, 3, 4, 5, 10, 15, 16, 30, 60}) {
      const Orders orders{.tempo = {.block_rounds = block}, .trees = {{512}, {512}}};
      EXPECT_LE(worst_excess(orders, 7, period, 1000), 25) << block << " " << period;
    }
  }
}

TEST(Schedule, AThinTreeGetsShortRunsOfALongBlock) {
  Schedule schedule(Orders{.trees = {{992}, {32}}});
  schedule.set_block_rounds(256);
  for (Round round = 0; round < 10'000; round = schedule.run_end(round)) {
    const Round length = schedule.run_end(round) - round;
    EXPECT_LE(length, schedule.tree_of(round) == 1 ? 8 : 256);
  }
}

TEST(Schedule, RefusesOrdersThatWouldDivideByZero) {
  EXPECT_THROW(Schedule(Orders{}), MalformedInput);
  EXPECT_THROW(Schedule(Orders{.trees = {{0}}}), MalformedInput);
  EXPECT_THROW(Schedule(Orders{.tempo = {.block_rounds = 0}, .trees = {{1}}}), MalformedInput);
}

}  // namespace
}  // namespace grove
