// What dates an edit, and whose rounds are the present.

#include <gtest/gtest.h>

#include "protocol/seats/replaying_host.h"
#include "support/ledger_rig.h"

namespace grove {
namespace {

using testing::Holder;
using testing::PlainJournal;
using testing::sensor_range;
using testing::sensor_set;

struct PresentTest : ::testing::Test, testing::LedgerRig {
  Round clock_round() const { return ledger.clock().round_at(now); }
  Round round_of_edit() {
    move(5, 1);
    return ledger.effective_round(ledger.campus()->version);
  }
  Holder claim_dated(std::uint64_t token, SensorId first, SensorId end) {
    Holder holder = holder_of(token, sensor_range(first, end), false);
    holder.request.dating.history_last = now;
    ask(holder);
    return holder;
  }

  static constexpr Micros hour = 3600 * second;
};

TEST_F(PresentTest, AnEditTakesEffectAtItsOwnTimeWhileAGatewayTrails) {
  PlainJournal journal(*this, 1, 1);
  report(journal.serve(1, sensor_range(4, 6)), {0, 1});
  const Bytes backup = checkpoint();
  pass(hour);
  EXPECT_EQ(round_of_edit(), clock_round() + 1);
  restore(backup);
  EXPECT_EQ(round_of_edit(), clock_round() + 1);
}

TEST_F(PresentTest, AnEditTakesEffectAtItsOwnTimeBetweenTheBatchesOfASender) {
  const Holder sender = claim(1, 4, 6);
  for (int batch = 0; batch < 2; ++batch) {
    const Round first = clock_round();
    pass(hour);
    ASSERT_TRUE(report(sender, {first, clock_round()}));
    reload();
  }
  pass(hour / 2);
  EXPECT_EQ(round_of_edit(), clock_round()) << "its lease ends at once, so the new id needs this round";
}

TEST_F(PresentTest, AnEditInAReplayTakesEffectWhereThatStands) {
  const Holder sender = claim(1, 4, 6);
  pass(hour);
  report(sender, {0, 10});
  pass(hour);
  report(sender, {10, 20});
  EXPECT_EQ(round_of_edit(), 20);
}

TEST_F(PresentTest, AnEditTakesEffectAtItsOwnTimeBetweenUploadsThatTrailTheClock) {
  const Holder sender = claim(1, 4, 6);
  for (const Micros lag : {20 * 60 * second, 25 * 60 * second}) {
    pass(hour);
    ASSERT_TRUE(report(sender, {ledger.frontier(4), ledger.clock().round_at(now - lag)}));
    reload();
  }
  EXPECT_EQ(round_of_edit(), clock_round());
}

TEST_F(PresentTest, OneDatedUploadIsEnoughForThat) {
  pass(hour);
  report(claim_dated(1, 4, 6), {0, 10});
  reload();
  EXPECT_EQ(round_of_edit(), clock_round());
}

TEST_F(PresentTest, AnAddedSensorStartsAtOnceButTheOthersNewTagsDoNot) {
  pass(hour);
  report(claim_dated(1, 4, 6), {0, 10});
  edit([](Campus& next) {
    next.segments[0].tags["tenant"] = "next";
    next.sensors.push_back({.name = "added", .segment = 1, .added_in = next.version});
  });
  EXPECT_EQ(ledger.effective_round(2), clock_round() + 1);
  EXPECT_EQ(claim(2, 6, 7).grant.frontier, clock_round());
}

TEST(SendersPace, OneLongRoundInSecondsIsNotTheClocks) {
  constexpr Micros hour = 3600 * second;
  const RoundClock clock{0, hour};
  SendersPace pace;
  pace.observe(1, clock, 100 * hour);
  pace.observe(2, clock, 100 * hour + 11 * second);
  EXPECT_FALSE(pace.keeps_pace(clock, 100 * hour + 11 * second));
}

TEST_F(PresentTest, AReplayThatCatchesUpWithTheClockStaysOne) {
  const Holder sender = claim(1, 4, 6);
  report(sender, {0, 1});
  pass(20 * second);
  for (Round round = 1; round < 2 * clock_round(); ++round) report(sender, {round, round + 1});
  EXPECT_EQ(round_of_edit(), 2 * clock_round());
}

TEST_F(PresentTest, ADatedSenderOfAllSensorsMakesNoRoundFinalAheadOfTheClock) {
  const Round ahead = ledger.clock().round_at(now + 30 * second);
  report(claim_dated(1, 0, 4), {0, ahead});
  report(claim_dated(2, 4, 6), {0, ahead});
  for (int step = 0; step < 2; ++step, pass(10 * second)) EXPECT_EQ(ledger.final_below(), clock_round() + 1);
  EXPECT_EQ(round_of_edit(), clock_round() + 1);
}

TEST_F(PresentTest, ASendersRoundsBeforeEditsWaitForItAndKeepTheirSeries) {
  const Holder prompt = claim_dated(1, 0, 4);
  report(claim_dated(2, 5, 6), {0, 1});
  commit(Expire{sensor_range(4, 5)});
  std::vector<FormerSeries> formers;
  for (const SensorId id : {5, 6}) {
    pass(hour);
    move(id, 1);
    formers.push_back({ledger.campus()->sensors[id].series, clock_round()});
  }
  report(prompt, {0, clock_round()});
  const Ledger edited = ledger;
  const std::vector<Round> complete{1, formers[0].end, clock_round()};
  EXPECT_EQ(ledger.complete_below(), complete);
  Holder trailing = claim(3, 7, 8);
  reload();
  EXPECT_EQ(ask(trailing).frontier, 1);
  EXPECT_EQ(trailing.grant.runs.at(0).formers, formers);
  EXPECT_EQ(ledger.complete_below(), complete);
  ledger = edited;
  EXPECT_EQ(PlainJournal(*this, 1, 1).serve(4, sensor_set({7})).grant.frontier, clock_round());
}

TEST_F(PresentTest, AGatewayWithMostSensorsVouchesForNoLeap) {
  commit(Expire{sensor_range(4, 6)});
  PlainJournal journal(*this, 1, 0);
  const Holder holder = journal.serve(1, sensor_range(0, 4));
  const Round tomorrow = ledger.clock().round_at(now + 24 * hour);
  const Bytes before = checkpoint();
  for (const bool skips : {false, true}) {
    load(before);
    ASSERT_TRUE(skips ? journal.attach(1, tomorrow).grant.frontier == tomorrow
                      : report(holder, {0, tomorrow}));
    EXPECT_LE(ledger.final_below(), clock_round() + 1);
    EXPECT_LE(ledger.present(), clock_round() + 1);
  }
  pass(24 * hour);
  EXPECT_EQ(ledger.final_below(), tomorrow);
}

TEST_F(PresentTest, TheGatewaysOfALoadMayOutrunTheClock) {
  commit(Expire{sensor_range(4, 6)});
  PlainJournal journal(*this, 1, 0);
  commit(GatewayReport{0, HostReport{1, 1, "", 1, {replaying_host}}});
  const Holder holder = journal.serve(1, sensor_range(0, 4));
  const Round tomorrow = ledger.clock().round_at(now + 24 * hour);
  ASSERT_TRUE(report(holder, {0, tomorrow}));
  EXPECT_EQ(ledger.final_below(), tomorrow);
}

TEST_F(PresentTest, AnEarlyReadingsRoundIsTakenInEveryLaterSeatOfItsSensor) {
  PlainJournal giver(*this, 1, 1);
  PlainJournal taker(*this, 2, 0);
  giver.serve(1, sensor_set({4}));
  move(4, 0);
  (giver.lease(1).seats = {}).append(4, {{0, 2}, {}, RoundSet({8, 9})});
  giver.want({}).end_rows(1, 2).tell();
  taker.serve(2, sensor_set({6}));
  giver.mark_delivered(1).tell();
  taker.want({}).end(2, 3).tell();
  taker.mark_delivered(2).tell();
  EXPECT_EQ(taker.want(sensor_set({6})).tell().offer.value().seats.find(6)->taken, RoundSet({8, 9}));
}

TEST_F(PresentTest, OnlyMostSensorsTakeTheSharedPresentAheadOfTheClock) {
  const Holder most = claim(1, 0, 4);
  const Round ahead = ledger.clock().round_at(now + hour);
  report(claim(2, 4, 6), {0, ahead});
  EXPECT_LE(ledger.shared_present(now), ledger.clock().round_at(now + second) + 1);
  report(most, {0, 2 * ahead});
  EXPECT_EQ(ledger.shared_present(now), 2 * ahead);
}

}  // namespace
}  // namespace grove
