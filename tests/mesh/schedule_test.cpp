#include "protocol/mesh/schedule.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace grove {
namespace {

TEST(Schedule, GivesEachTreeItsTurnsAndFindsItsNextRound) {
  EXPECT_TRUE(rc::check([](std::uint32_t start) {
    Orders orders{.tempo = {.block_rounds = *rc::gen::element(1U, 4U)}};
    Round cycle = 0;
    for (auto left = *rc::gen::inRange(1, 7); left > 0; --left) {
      orders.trees.push_back({*rc::gen::inRange(1U, 30U)});
      cycle += orders.trees.back().turns * orders.tempo.block_rounds;
    }
    const Schedule schedule(orders);
    for (std::uint32_t tree = 0; tree < orders.trees.size(); ++tree) {
      Round rounds = 0;
      Round next = schedule.next_round_of(tree, start);
      for (Round round = start; round < start + cycle; ++round) {
        RC_ASSERT((schedule.tree_of(round) == tree) == (round == next));
        if (round != next) continue;
        ++rounds;
        next = schedule.next_round_of(tree, round + 1);
      }
      RC_ASSERT(rounds == orders.trees[tree].turns * orders.tempo.block_rounds);
    }
  }));
}

TEST(Schedule, RefusesOrdersThatWouldDivideByZero) {
  EXPECT_THROW(Schedule(Orders{}), MalformedInput);
  EXPECT_THROW(Schedule(Orders{.trees = {{0}}}), MalformedInput);
  EXPECT_THROW(Schedule(Orders{.tempo = {.block_rounds = 0}, .trees = {{1}}}), MalformedInput);
}

}  // namespace
}  // namespace grove
