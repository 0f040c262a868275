#include "nodes/replica/reach_watch.h"

#include <gtest/gtest.h>

namespace grove {
namespace {

using Relays = std::vector<NodeId>;

// A follower's idle link is probed after 4 s, and the answer gets up to 2.2 s. Its bulletin takes up to 1 s.
constexpr Micros followers_notice = 7200 * millisecond;

class ReachWatchTest : public testing::Test {
 protected:
  // How long it takes until the watch gives way, or `never` if it does not within `duration`.
  Micros watch_for(Micros duration, const Relays& linked, const Relays& rival) {
    for (const Micros began = now; now < began + duration; now += 100 * millisecond) {
      if (watch.is_outdone(linked, {}, std::span(&rival, 1), now)) return now - began;
    }
    return never;
  }

  ReachWatch watch;
  Micros now = 100 * second;
};

TEST_F(ReachWatchTest, ADeadRelayDeposesNobody) {
  EXPECT_EQ(watch_for(followers_notice, {2}, {1, 2}), never);
  EXPECT_EQ(watch_for(60 * second, {2}, {2}), never);
}

TEST_F(ReachWatchTest, NorDoesTheDeathOfTheOnlyRelay) {
  EXPECT_EQ(watch_for(followers_notice, {}, {1}), never);
  EXPECT_EQ(watch_for(60 * second, {}, {}), never);
}

TEST_F(ReachWatchTest, NorDoRelaysThatDieOneAfterAnother) {
  EXPECT_EQ(watch_for(followers_notice, {2, 3}, {1, 2, 3}), never);
  EXPECT_EQ(watch_for(followers_notice, {3}, {2, 3}), never);
}

TEST_F(ReachWatchTest, NorDoesAHiccupOfTheOtherRelayMeanwhile) {
  EXPECT_EQ(watch_for(4 * second, {2}, {1, 2}), never);
  EXPECT_EQ(watch_for(second, {}, {1, 2}), never);
}

TEST_F(ReachWatchTest, ALeaderThatIsCutOffFromAllRelaysGivesWaySoon) {
  EXPECT_EQ(watch_for(60 * second, {}, {1, 2}), 3 * second);
  EXPECT_EQ(watch_for(60 * second, {1, 2}, {1, 2}), never);
}

TEST_F(ReachWatchTest, ALeaderThatIsCutOffFromOneRelayGivesWay) {
  EXPECT_LT(watch_for(60 * second, {2}, {1, 2}), 10 * second);
}

TEST_F(ReachWatchTest, TheLeadStaysIfEachLacksALinkThatTheOtherHas) {
  EXPECT_EQ(watch_for(60 * second, {2}, {1, 3}), never);
}

}  // namespace
}  // namespace grove
