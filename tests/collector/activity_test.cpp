#include "protocol/collector/activity.h"

#include <gmock/gmock.h>

#include "support/collector_rig.h"
#include "support/partials.h"

namespace grove {
namespace {

using testing::sensor_range;
using testing::uniform_partial;

struct ActivityTest : ::testing::Test {
  ActivityTest() { ledger.apply(SetCampus{testing::six_sensors()}, now); }
  void hear_after(Micros gap, std::vector<Skip> skips = {}) {
    activity.begin_entry(now += gap, ledger);
    Partial partial = uniform_partial(sensor_range(0, 3), {0, 2});
    partial.skips = std::move(skips);
    activity.on_partial(partial);
  }
  Activity::Record of(SensorId sensor) const { return activity.of(sensor, ledger.frontier(sensor)); }

  Micros now = 1'800'000'000 * second;
  Ledger ledger;
  Activity activity;
};

TEST_F(ActivityTest, ASensorIsHeardUnlessItSkippedEveryRound) {
  hear_after(0, {{0, 0, 2}, {1, 0, 1}});
  EXPECT_EQ(of(0).heard_at, std::nullopt);
  EXPECT_EQ(of(1).heard_at, now);
  EXPECT_EQ(of(3).heard_at, std::nullopt);
  hear_after(0, {{1, 0, 2}});
  EXPECT_EQ(of(0).heard_at, now);
  EXPECT_EQ(of(1).heard_at, now);
  hear_after(5 * second, {{1, 0, 2}});
  EXPECT_EQ(of(1).heard_at, now - 5 * second);
}

TEST_F(ActivityTest, SensorsAreAlikeOnlyIfThePastAndThePresentSecondAgree) {
  hear_after(0, {{0, 0, 2}});
  hear_after(5 * second, {{1, 0, 2}});
  EXPECT_THAT(activity.ends_of_alike(), ::testing::IsSupersetOf<SensorId>({1, 2, 3, max_sensor_ids}));
  EXPECT_THAT(activity.ends_of_alike(), ::testing::Not(::testing::Contains(5)));
  EXPECT_TRUE(std::ranges::is_sorted(activity.ends_of_alike()));
}

TEST_F(ActivityTest, ASilentSensorIsNotHeardThoughSingleSkipsWereDropped) {
  Partial partial = uniform_partial(sensor_range(0, 3), {0, 2});
  partial.silent = sensor_range(1, 2);
  partial.names_all = false;
  activity.begin_entry(now, ledger);
  activity.on_partial(partial);
  EXPECT_EQ(of(0).heard_at, now);
  EXPECT_EQ(of(1).heard_at, std::nullopt);
}

TEST_F(ActivityTest, EachSensorKeepsItsOwnLastReadingWhicheverNeighboursAreHeard) {
  std::array<std::optional<Micros>, 6> heard_at;
  for (unsigned heard = 0; heard < 64; ++heard) {
    activity.begin_entry(now += second, ledger);
    for (SensorId id = 0; id < heard_at.size(); ++id) {
      EXPECT_EQ(of(id).heard_at, heard_at.at(id));
      if ((heard >> id & 1) == 0) continue;
      activity.on_partial(uniform_partial(sensor_range(id, id + 1), {0, 1}));
      heard_at.at(id) = now;
    }
  }
}

TEST_F(ActivityTest, OneOutageIsNoHabitAndTwoLongGapsAre) {
  for (const Micros gap_s : {0, 1, 1, 1800, 1}) hear_after(gap_s * second);
  EXPECT_EQ(of(0).usual_gap, second);
  hear_after(900 * second);
  EXPECT_EQ(of(0).usual_gap, 900 * second);
}

TEST_F(ActivityTest, AClockThatStepsBackLeavesNoTimeInTheFuture) {
  hear_after(0);
  activity.begin_entry(now -= 3600 * second, ledger);
  EXPECT_EQ(of(0).heard_at, now);
}

TEST_F(ActivityTest, ACheckpointKeepsHabitsAndThePresentSecond) {
  hear_after(0);
  hear_after(900 * second);
  Bytes bytes;
  ByteWriter out(bytes);
  activity.save(out);
  activity = {};
  ByteReader in(bytes);
  activity.load(in);
  EXPECT_EQ(of(2).heard_at, now);
  EXPECT_EQ(of(2).usual_gap, 900 * second);
}

}  // namespace
}  // namespace grove
