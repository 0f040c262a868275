#include <gtest/gtest.h>

#include "nodes/replica/log_times.h"
#include "protocol/collector/replica_check.h"

namespace grove {
namespace {

constexpr Micros ms = millisecond;

// One sync of each length, a second apart or back to back.
std::optional<Delays> figure_of(const std::vector<Micros>& times) {
  SyncDelays delays;
  TimeSpent syncs;
  Micros now = 0;
  for (const Micros time : times) {
    syncs.add(time);
    delays.follow(syncs, now += std::max(time, second));
  }
  return delays.figure();
}

std::vector<Micros> calm_then(std::size_t count, Micros time) {
  std::vector<Micros> times(20, ms);
  times.insert(times.end(), count, time);
  return times;
}

bool seems_slow(const std::vector<Micros>& own, const std::vector<Micros>& peers) {
  return is_far_slower(figure_of(own).value(), figure_of(peers).value(), 100 * ms, false);
}

TEST(Slowness, MustLastForEightSecondsAndThreeSyncs) {
  const std::vector<Micros> calm = calm_then(0, 0);
  EXPECT_FALSE(seems_slow(calm_then(7, 500 * ms), calm));
  EXPECT_TRUE(seems_slow(calm_then(8, 500 * ms), calm));
  EXPECT_FALSE(seems_slow(calm_then(2, 60 * second), calm));
  EXPECT_TRUE(seems_slow(calm_then(3, 4 * second), calm));
  EXPECT_FALSE(seems_slow({second, second, second}, calm));
}

TEST(Slowness, NeedsBothARatioAndATime) {
  EXPECT_FALSE(seems_slow(calm_then(20, 90 * ms), calm_then(20, 1)));
  EXPECT_FALSE(seems_slow(calm_then(20, 900 * ms), calm_then(20, 100 * ms)));
  // The peer has begun to suffer too.
  EXPECT_FALSE(seems_slow(calm_then(20, 900 * ms), calm_then(3, 900 * ms)));
}

class Replicas : public ::testing::Test {
 protected:
  static constexpr Delays quick{ms, 2 * ms};
  static constexpr Delays slow{second, second};

  void judge(const Vitals& own, std::size_t replica_count = 3) {
    check.judge(own, links, rivals, replica_count, now += second);
  }

  const std::vector<NodeId> links{1, 2};
  std::vector<ReplicaCheck::Rival> rivals{{2, {quick, quick, quick}, links},
                                          {3, {quick, quick, quick}, links}};
  ReplicaCheck check;
  Micros now = 0;
};

TEST_F(Replicas, ASlowOneGivesWayUntilItIsWell) {
  judge({.syncs = slow});
  EXPECT_EQ(check.ailment(), Ailment::disk);
  EXPECT_EQ(check.heirs(), (std::vector<ReplicaId>{2, 3}));
  judge({.syncs = Delays{ms, second}});
  EXPECT_EQ(check.ailment(), Ailment::disk);
  judge({.syncs = quick});
  EXPECT_EQ(check.ailment(), Ailment::none);
  EXPECT_TRUE(check.heirs().empty());
}

TEST_F(Replicas, StallsExplainSlowSyncs) {
  judge({.syncs = slow, .stalls = slow});
  EXPECT_EQ(check.ailment(), Ailment::processor);
}

TEST_F(Replicas, OneQuickPeerAmongSlowOnesChangesNothing) {
  rivals[0].vitals.syncs = slow;
  judge({.syncs = slow});
  EXPECT_EQ(check.ailment(), Ailment::none);
}

TEST_F(Replicas, ADiskThatEveryCommitNeedsIsOnlyNamed) {
  rivals.pop_back();
  judge({.syncs = slow});
  EXPECT_EQ(check.ailment(), Ailment::disk);
  EXPECT_TRUE(check.heirs().empty());
  judge({.syncs = quick, .waits = slow});
  EXPECT_EQ(check.heirs(), std::vector<ReplicaId>{2});
}

TEST_F(Replicas, AnHeirHasAllTheLinksAndHasNotLatelyBeenSlow) {
  rivals[0].linked_relays = {1};
  rivals[1].vitals.is_on_probation = true;
  judge({.syncs = slow});
  EXPECT_TRUE(check.heirs().empty());
}

TEST_F(Replicas, ProbationGrowsWithEachRelapse) {
  for (const Micros time : {60 * second, 120 * second, 240 * second}) {
    judge({.waits = slow});
    judge({.waits = quick});
    EXPECT_TRUE(check.is_on_probation(now + time - 2 * second));
    EXPECT_FALSE(check.is_on_probation(now += time));
  }
}

TEST(LogTimes, TimesCommitsOnlyWhileItLeads) {
  LogTimes times;
  times.follow(5, 4, false, 0);
  times.follow(5, 5, false, 9 * ms);
  times.follow(6, 5, true, 10 * ms);
  times.follow(7, 5, true, 12 * ms);
  times.follow(7, 7, true, 15 * ms);
  EXPECT_EQ(times.commits().count, 2);
  EXPECT_EQ(times.commits().total, 8 * ms);
}

TEST(LogTimes, TellsALagOfAnyLength) {
  LogTimes times;
  constexpr LogIndex last = 100'000;
  for (LogIndex index = 1; index <= last; ++index)
    times.follow(index, index, true, static_cast<Micros>(index) * second);
  constexpr Micros now = (last + 1) * second;
  EXPECT_EQ(times.lag_of(last, now), 0);
  EXPECT_EQ(times.lag_of(last - 60, now), 60 * second);
  EXPECT_NEAR(times.lag_of(last - 3600, now), 3600 * second, 36 * second);
  EXPECT_EQ(times.lag_of(0, now), last * second);
}

}  // namespace
}  // namespace grove
