// Whom rounds wait for between uploads, in an import, and beside rounds that are ahead of the clock.
#include "protocol/collector/grace.h"

#include <gtest/gtest.h>

#include "support/ledger_rig.h"

namespace grove {
namespace {

using testing::Holder;
using testing::sensor_range;

constexpr Micros grace = 10 * second;
constexpr Micros hour = 3600 * second;
const SensorSet most = sensor_range(0, 4);
const SensorSet few = sensor_range(4, 6);

enum class Rows : std::uint8_t { numbered, dated, replayed };

std::shared_ptr<const Campus> campus_from(std::optional<Micros> origin) {
  Campus campus = *testing::six_sensors();
  campus.round_period = second;
  campus.origin = origin;
  return std::make_shared<const Campus>(std::move(campus));
}

struct GraceTest : ::testing::Test, testing::LedgerRig {
  explicit GraceTest(std::optional<Micros> origin = {}) : LedgerRig(campus_from(origin)) {}

  Round clock_round() const { return ledger.clock().round_at(now); }
  Holder attach(const SensorSet& sensors, Rows rows) {
    Holder holder = holder_of(++last_token, sensors, false);
    holder.request.dating = {.history_last = rows == Rows::dated ? now : 0,
                             .is_replay = rows == Rows::replayed};
    ask(holder);
    return holder;
  }
  // Returns the first round that the upload was allowed to fill.
  Round upload(const SensorSet& sensors, Round end, Rows rows = Rows::dated) {
    const Holder holder = attach(sensors, rows);
    EXPECT_TRUE(report(holder, {holder.grant.frontier, end}));
    say_goodbye(holder);
    reload();
    return holder.grant.frontier;
  }
  void send_alone(Holder& holder, Round round) {
    ask(holder, {round, round + 1});
    EXPECT_TRUE(report(holder, {round, round + 1}));
  }
  // As the leader does.
  void wait(Micros time) {
    for (const Micros end = now + time; now < end; pass(second)) {
      const auto [expired, excused] = judge.overdue(ledger, {}, RoundSet({0, 2}), {}, now, now);
      if (!excused.sensors.empty()) commit(excused);
      if (!expired.empty()) commit(Expire{expired});
    }
  }

  Grace judge{now};
  std::uint64_t last_token = 0;
};

TEST_F(GraceTest, UploadsInAnyOrderCloseNoneOfEachOthersRounds) {
  for (int cycle = 0; cycle < 4; ++cycle) {
    const Round first = clock_round();
    wait(hour);
    const Round end = clock_round();
    EXPECT_EQ(upload(cycle % 2 == 0 ? most : few, end), first);
    wait(grace);
    EXPECT_EQ(upload(cycle % 2 == 0 ? few : most, end), first);
    EXPECT_EQ(ledger.final_below(), end);
    now = ledger.clock().start_of(end);
    judge.restart(now);
  }
}

TEST_F(GraceTest, AnUploadThatEndedALittleEarlierIsAwaitedNextTime) {
  wait(hour);
  const Round end = clock_round();
  upload(few, end - 2);
  upload(most, end);
  wait(hour);
  EXPECT_EQ(ledger.final_below(), end);
  upload(most, clock_round());
  wait(grace);
  EXPECT_EQ(attach(few, Rows::dated).grant.frontier, end);
  EXPECT_EQ(ledger.leases().find(last_token)->earlier->end, end - 2) << "no source has passed the rest";
}

TEST_F(GraceTest, SoIsOneAfterWhichTheCollectorWasDown) {
  wait(hour);
  const Round end = clock_round();
  upload(few, end - 2);
  upload(most, end);
  pass(hour);
  judge.restart(now);
  wait(hour);
  EXPECT_EQ(ledger.final_below(), end);
  upload(most, clock_round());
  EXPECT_EQ(attach(few, Rows::dated).grant.frontier, end);
}

TEST_F(GraceTest, SensorsThatHaveLeftForGoodCostOneGrace) {
  wait(hour);
  upload(few, clock_round());
  upload(most, clock_round());
  wait(hour);
  const Round end = clock_round();
  upload(few, end);
  wait(grace);
  EXPECT_LT(ledger.final_below(), end);
  wait(grace / 2);
  EXPECT_EQ(ledger.final_below(), end);
  upload(few, clock_round());
  EXPECT_EQ(ledger.final_below(), clock_round());
}

TEST_F(GraceTest, TheyCostALiveSourceNoMore) {
  wait(hour);
  upload(most, clock_round());
  const Holder live = attach(few, Rows::dated);
  for (Micros time = 0; time < grace * 3 / 2; time += second, wait(second))
    report(live, {ledger.frontier(4), clock_round() + 1});
  EXPECT_EQ(ledger.final_below(), clock_round());
}

TEST_F(GraceTest, AGoodbyeInAReplayEndsTheWaitAtOnce) {
  upload(few, 100, Rows::numbered);
  upload(most, 200, Rows::numbered);
  EXPECT_EQ(ledger.final_below(), 200);
}

TEST_F(GraceTest, OnACampusThatGoesByTheClockOnlyAStatedReplayOutrunsIt) {
  wait(5 * second);
  upload(few, clock_round());
  upload(most, clock_round());
  const Bytes by_clock = checkpoint();
  const Round far = clock_round() + 1000;
  upload(most, far, Rows::numbered);
  wait(3 * grace);
  EXPECT_LE(ledger.final_below(), clock_round() + 2);

  load(by_clock);
  upload(few, far, Rows::replayed);
  wait(second);
  EXPECT_EQ(ledger.final_below(), far);
}

TEST_F(GraceTest, AReplayThatLiveSourcesOutlastVouchesForNothingOnceItsSensorsAreLiveAgain) {
  wait(5 * second);
  const Holder live = attach(most, Rows::dated);
  report(live, {0, clock_round()});
  upload(few, clock_round() + 1000, Rows::replayed);
  upload(few, clock_round() + 1);
  EXPECT_EQ(ledger.replays().end(), 0);
}

TEST_F(GraceTest, OneStrayNumberUsesUpNobodysGraceButASecondRoundDoes) {
  Holder largest = attach(most, Rows::numbered);
  const Holder other = attach(few, Rows::numbered);
  report(largest, {0, 1});
  report(other, {0, 1});
  send_alone(largest, 300);
  reload();
  wait(5 * grace);
  EXPECT_EQ(ledger.final_below(), 1);
  send_alone(largest, 301);
  wait(2 * grace);
  EXPECT_EQ(ledger.final_below(), 302);
}

struct ImportTest : GraceTest {
  ImportTest() : GraceTest(second) {}
};

TEST_F(ImportTest, HistoryWaitsForEverySensorUntilALiveSourceComes) {
  for (const Round end : {100, 200}) {
    for (const SensorSet& sensors : {most, few}) {
      EXPECT_EQ(upload(sensors, end), end - 100);
      wait(hour);
    }
    EXPECT_EQ(ledger.final_below(), end);
  }
  const Round end = clock_round();
  upload(most, end);
  wait(2 * grace);
  EXPECT_EQ(ledger.final_below(), end);
}

TEST_F(ImportTest, ItWaitsForASensorThatWasAddedBeforeIt) {
  edit([](Campus& next) {
    next.sensors.push_back({.name = "added", .segment = 1, .added_in = next.version});
  });
  upload(most, 100);
  upload(few, 100);
  wait(hour);
  EXPECT_EQ(upload(sensor_range(6, 7), 100), 0);
}

}  // namespace
}  // namespace grove
