// What dates an edit, and whose rounds are the present.

#include <gtest/gtest.h>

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
