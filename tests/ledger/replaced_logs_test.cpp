// What a restore learns from the logs that it replaces, and what the restored ledger makes of that.

#include "protocol/ledger/replaced_logs.h"

#include <gtest/gtest.h>

#include "support/ledger_rig.h"

namespace grove {
namespace {

using testing::PlainJournal;
using testing::sensor_range;

// The backup knows no gateway. The lost log knows one, which has the sensors 4 and 5.
struct ReplacedLogsTest : ::testing::Test, testing::LedgerRig {
  ReplacedLogsTest() {
    report(claim(9, 0, 3), {0, 20});  // The sensor 3 keeps these rounds from becoming final.
    backup.load(checkpoint());
    gateway.emplace(*this, 1, 1).serve(1, downstairs);
  }

  LostLog note() const { return logs.note_for(backup.ledger, backup_end, *ledger.campus()); }
  // For the sensor 4, which has been regrouped as 6.
  void expect_offer_to_reopen_no_row(PlainJournal& journal) {
    const SeriesId series = ledger.campus()->sensors[6].series;
    const Round complete = ledger.complete_below().at(series);
    ASSERT_EQ(complete, 20);
    ASSERT_TRUE(journal.want(sensor_range(5, 7)).tell().offer);
    EXPECT_EQ(ledger.complete_below().at(series), complete);
  }

  static constexpr LogPosition backup_end{1, 10};
  static constexpr LogPosition lost_end{1, 20};
  const SensorSet downstairs = sensor_range(4, 6);
  testing::LedgerRig backup;
  std::optional<PlainJournal> gateway;
  ReplacedLogs logs{3};
};

TEST_F(ReplacedLogsTest, WithNoLogToReadNoSenderTakesTheRoundsOfAGatewayThatIsAway) {
  const LostLog lost = note();
  restore(backup.checkpoint());
  commit(lost);
  EXPECT_EQ(claim(8, 4, 6).grant.state, LeaseState::held);
  EXPECT_EQ(gateway->tell().leases.at(0).first_round, 0);
}

TEST_F(ReplacedLogsTest, TheNewestSpeaksButOnlyAllOfThemRuleOutAFurtherGateway) {
  logs.add(ledger, lost_end, {}, {});
  logs.add(backup.ledger, backup_end, {}, {});
  logs.add(Ledger(), log_origin, {}, {});
  EXPECT_TRUE(note().journals.contains(1));
  EXPECT_FALSE(note().is_whole);
  logs.add(backup.ledger, backup_end, {}, {});
  EXPECT_TRUE(note().is_whole);
}

TEST_F(ReplacedLogsTest, OneThatWasRestoredAndHasNotRunPassesItsNoteOn) {
  for (int replica = 0; replica < 3; ++replica) logs.add(backup.ledger, {1, 5}, ledger.as_lost(), lost_end);
  EXPECT_TRUE(note().journals.contains(1));
  EXPECT_TRUE(note().is_whole);
}

TEST_F(ReplacedLogsTest, OneThatIsOlderThanTheBackupSaysNothing) {
  for (int replica = 0; replica < 3; ++replica) logs.add(ledger, {1, 5}, {}, {});
  EXPECT_TRUE(note().journals.empty());
  EXPECT_FALSE(note().is_whole);
}

TEST_F(ReplacedLogsTest, AnOfferForASensorThatWasRegroupedMeanwhileReopensNoCompleteRow) {
  restore(backup.checkpoint());
  commit(note());
  edit([](Campus& next) { testing::renumber(next, 4, 1); }, 7);
  gateway->tell();
  pass(RollCall::duration);
  retire_unheard();
  expect_offer_to_reopen_no_row(*gateway);
}

TEST_F(ReplacedLogsTest, NorDoesOneAfterTheSeatOfItsFormerIdHasComeBackAndEnded) {
  commit(ledger.retirement_of(downstairs));
  restore_on_same_disks(backup.checkpoint());
  edit([](Campus& next) { testing::renumber(next, 4, 1); }, 7);
  gateway->want({}).end(1, 5).tell();
  ASSERT_TRUE(report(gateway->attach(1), {0, 5}));
  gateway->mark_delivered(1).tell();
  pass(RollCall::duration);
  PlainJournal successor(*this, 2, 1);
  expect_offer_to_reopen_no_row(successor);
}

TEST_F(ReplacedLogsTest, NorDoesASensorThatIsAddedToTheSegmentOfAGatewayThatIsAwaited) {
  move(3, 0);
  const testing::Holder moved = claim(6, 6, 7);
  restore_on_same_disks(checkpoint());
  pass(RollCall::duration);
  const SeriesId series = ledger.campus()->sensors[6].series;
  const Partial rows =
      testing::uniform_partial(sensor_range(6, 7), {moved.grant.frontier, 40}, moved.grant.incarnation);
  ASSERT_TRUE(std::get<bool>(commit(rows)));
  const Round complete = ledger.complete_below().at(series);
  ASSERT_EQ(complete, 40);
  edit([](Campus& next) {
    next.sensors.push_back(next.sensors[6]);
    next.sensors.back().name = "added";
    next.sensors.back().segment = 1;
    next.sensors.back().added_in = next.version;
    next.segments[1].sensors.push_back(7);
  });
  EXPECT_EQ(ledger.complete_below().at(series), complete);
}

TEST_F(ReplacedLogsTest, NorDoesTheSeatOfAGatewayThatReportsAfterItWasGivenUp) {
  move(4, 1);
  gateway->end(1, 0).mark_delivered(1).serve(2, sensor_range(5, 7));
  restore(backup.checkpoint());
  commit(note());
  edit([](Campus& next) { testing::renumber(next, 4, 1); }, 7);
  move(6, 1);
  pass(RollCall::duration);
  retire_unheard();
  ASSERT_TRUE(report(claim(8, 0, 3), {20, 40}));
  const SeriesId series = ledger.campus()->sensors[6].series;
  ASSERT_EQ(ledger.complete_below().at(series), 40);
  gateway->want({}).end(2, 25).tell();
  ASSERT_NE(ledger.leases().find(2), nullptr);
  EXPECT_EQ(ledger.complete_below().at(series), 40);
}

TEST_F(ReplacedLogsTest, NorDoesOneThatMakesRoundsWaitForAnEdit) {
  move(4, 1);
  gateway->end(1, 0).mark_delivered(1).serve(2, sensor_range(5, 7));
  restore(backup.checkpoint());
  commit(note());
  move(3, 0);
  pass(RollCall::duration);
  retire_unheard();
  const testing::Holder moved = claim(6, 6, 7);
  ASSERT_TRUE(report(moved, {moved.grant.frontier, 40}));
  const SeriesId series = ledger.campus()->sensors[6].series;
  ASSERT_EQ(ledger.complete_below().at(series), 40);
  gateway->tell();
  ASSERT_TRUE(ledger.roll_call().awaits_edit());
  EXPECT_EQ(ledger.complete_below().at(series), 40);
}

}  // namespace
}  // namespace grove
