#include "gateway/host/link_pace.h"

#include <gtest/gtest.h>

#include <set>

#include "gateway/process/link_wakes.h"

namespace grove::gateway {
namespace {

constexpr Micros now = 10 * second + 7;

void repeat_use(LinkPace& pace, double use) {
  for (int count = 0; count < 20; ++count) pace.note_use(use);
}

TEST(LinkPace, HoldsRowsBackOnlyWhileTheProcessorsAreNearlyFull) {
  LinkPace pace;
  repeat_use(pace, 0.6);
  EXPECT_EQ(pace.next_turn(500, now), now);
  pace.note_use(1);
  const Micros first = pace.next_turn(500, now);
  EXPECT_GT(first, now);
  repeat_use(pace, 1);
  const Micros longest = pace.next_turn(500, now);
  EXPECT_GT(longest, first);
  pace.note_use(0.1);
  EXPECT_EQ(pace.next_turn(500, now), longest);
  repeat_use(pace, 0.1);
  EXPECT_EQ(pace.next_turn(500, now), now);
}

TEST(LinkPace, FewLinksHardlyWaitAndManyShareABeatOfAQuarterSecond) {
  LinkPace pace;
  repeat_use(pace, 1);
  EXPECT_EQ(pace.next_turn(0, now), now);
  EXPECT_LE(pace.next_turn(2, now), now + millisecond);
  EXPECT_LE(pace.next_turn(100'000, now), now + second / 4);
  EXPECT_EQ(pace.next_turn(500, now + 30 * millisecond), pace.next_turn(500, now));
}

TEST(LinkWakes, TellTheLoopOnceAndLeaveRestingLinksAlone) {
  LinkWakes wakes;
  std::set<SegmentId> woken;
  const auto note = [&](SegmentId segment) { woken.insert(segment); };
  wakes.set_resting(1, true);
  EXPECT_FALSE(wakes.add(1));
  EXPECT_TRUE(wakes.add(2));
  EXPECT_FALSE(wakes.add(2));
  EXPECT_FALSE(wakes.add(3));
  wakes.take_all(note);
  EXPECT_EQ(woken, (std::set<SegmentId>{2, 3}));
  wakes.set_resting(1, false);
  EXPECT_TRUE(wakes.add(1));
}

}  // namespace
}  // namespace grove::gateway
