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

TEST(LinkPace, EverySecondBeatIsLeftOutOnlyWhileTheProcessorsStayFull) {
  constexpr Micros beat = second / 4;
  LinkPace pace;
  const auto skips = [&](Micros due, Micros late = 0, Micros longest_pause = 3 * second) {
    return pace.skips_turn(500, due, due + late, longest_pause);
  };
  pace.note_use(1);
  EXPECT_FALSE(skips(41 * beat) || skips(41 * beat + beat / 4));
  repeat_use(pace, 1);
  EXPECT_TRUE(skips(41 * beat, millisecond));
  EXPECT_FALSE(skips(42 * beat));
  EXPECT_FALSE(skips(40 * beat, beat)) << "it has missed a beat already";
  EXPECT_FALSE(skips(41 * beat, 0, 300 * millisecond)) << "the gateway would seem to have been frozen";
  pace.note_use(0.6);
  EXPECT_FALSE(skips(41 * beat));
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
