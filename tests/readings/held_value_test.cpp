#include "model/readings/held_value.h"

#include <gmock/gmock.h>

#include <map>

namespace grove {
namespace {

using Outcome = HeldValue::Outcome;
using Cells = std::map<Round, std::uint64_t>;

// Rounds last 10, and values are held for 30.
class HeldValueTest : public testing::Test {
 protected:
  static HeldValue::Moment at(Micros time) { return {static_cast<Round>(time / 10), time % 10}; }
  Outcome add(Micros time, std::uint64_t steps) {
    return value.add(HeldValue::report(at(time), steps, 30, 10));
  }
  const Cells& take(Round end) {
    value.take(
        {0, end}, [&](Round round, std::uint64_t steps, bool) { return cells.emplace(round, steps).second; },
        [&](const HeldValue::Report& report) { lost.push_back(report.steps); });
    return cells;
  }

  HeldValue value;
  Cells cells;
  std::vector<std::uint64_t> lost;
};

TEST_F(HeldValueTest, AValueCountsInEachRoundThatBeginsBeforeItIsStale) {
  add(0, 1);
  add(101, 2);
  EXPECT_EQ(take(99), (Cells{{0, 1}, {1, 1}, {2, 1}, {10, 2}, {11, 2}, {12, 2}, {13, 2}}));
  EXPECT_EQ(value.next_round(), no_round);
  EXPECT_EQ(value.waiting_reports(), 0);
}

TEST_F(HeldValueTest, TheNewestOfARoundStandsInAnyOrder) {
  EXPECT_EQ(add(25, 3), Outcome::held);
  EXPECT_EQ(add(5, 1), Outcome::held);
  EXPECT_EQ(add(5, 2), Outcome::replaces);
  EXPECT_EQ(add(5, 2), Outcome::repeats);
  EXPECT_EQ(add(4, 9), Outcome::repeats);
  EXPECT_EQ(take(3), (Cells{{0, 2}, {1, 2}, {2, 3}}));
  EXPECT_EQ(add(15, 9), Outcome::outdated);
}

TEST_F(HeldValueTest, ALateValueCountsFromTheFirstEmptyRound) {
  add(0, 1);
  take(3);
  add(10, 2);
  add(20, 3);
  EXPECT_EQ(value.next_round(), 1);
  EXPECT_EQ(take(9), (Cells{{0, 1}, {1, 1}, {2, 1}, {3, 3}, {4, 3}}));
  EXPECT_THAT(lost, testing::ElementsAre(2));
}

TEST_F(HeldValueTest, AnEndCutsOlderValuesWheneverTheyCome) {
  add(0, 1);
  value.end(at(5));
  value.end(at(50));
  add(40, 2);
  EXPECT_EQ(take(6), (Cells{{0, 1}, {4, 2}}));
  value.end(at(60));
  add(60, 3);
  value.end(at(59));
  EXPECT_EQ(take(20), (Cells{{0, 1}, {4, 2}, {6, 3}, {7, 3}, {8, 3}}));
}

}  // namespace
}  // namespace grove
