#include "nodes/replica/turn_budget.h"

#include <gmock/gmock.h>

#include <set>

namespace grove {
namespace {

using enum LoopJob;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr Micros long_time = 4 * TurnBudget::time_to_begin;

struct TurnBudgetTest : ::testing::Test {
  // The jobs that run in a turn which begins by reading, if each takes `job_time` and has more to do.
  std::vector<LoopJob> turn(Micros reading_time, Micros job_time) {
    budget.begin_turn(now);
    now += reading_time;
    std::vector<LoopJob> done;
    for (const LoopJob job : {apply, apply, propose, repair}) {
      if (!budget.admits(job, now)) continue;
      done.push_back(job);
      now += job_time;
    }
    return done;
  }

  TurnBudget budget;
  Micros now = second;
};

TEST_F(TurnBudgetTest, ShortJobsShareATurn) {
  EXPECT_THAT(turn(100, 100), ElementsAre(apply, apply, propose, repair));
}

TEST_F(TurnBudgetTest, LongJobsTakeTurnsHoweverMuchThereIsToRead) {
  EXPECT_THAT(turn(long_time, long_time), IsEmpty());
  for (int lap = 0; lap < 10; ++lap) {
    std::set<LoopJob> served;
    for (int turns = 0; turns < 4; ++turns) {
      const std::vector<LoopJob> done = turn(long_time, long_time);
      ASSERT_EQ(done.size(), 1);
      served.insert(done.front());
    }
    EXPECT_THAT(served, ElementsAre(apply, propose, repair));
  }
}

TEST_F(TurnBudgetTest, JobsShareTurnsAgainOnceTheyAreShort) {
  turn(long_time, long_time);
  EXPECT_THAT(turn(0, 100), ElementsAre(apply, apply, propose, repair));
  EXPECT_THAT(turn(0, 100), ElementsAre(apply, apply, propose, repair));
}

// As when a leader is deposed.
TEST_F(TurnBudgetTest, AJobThatNoLongerAsksHoldsTheOthersUpForOneTurn) {
  budget.begin_turn(now);
  ASSERT_FALSE(budget.admits(propose, now += long_time));
  budget.begin_turn(now);
  EXPECT_FALSE(budget.admits(apply, now));
  budget.begin_turn(now);
  EXPECT_TRUE(budget.admits(apply, now));
}

}  // namespace
}  // namespace grove
