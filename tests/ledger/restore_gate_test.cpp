// Rounds wait for the gateways that a backup knows nothing of.

#include <gtest/gtest.h>

#include "nodes/api/restore_health.h"
#include "support/ledger_rig.h"

namespace grove {
namespace {

using testing::Holder;
using testing::PlainJournal;
using testing::sensor_range;
using testing::sensor_set;

// The backup has only the upper floor's gateway, with rounds up to 5.
struct GateTest : ::testing::Test, testing::LedgerRig {
  GateTest() {
    report(upper.serve(1, sensor_range(0, 4)), {0, 5});
    commit(Expire{downstairs});
    backup = checkpoint();
  }

  bool replay(PlainJournal& journal, std::uint64_t token, RoundRange rounds) {
    journal.tell();
    const Holder holder = journal.attach(token);
    return holder.grant.state == LeaseState::active && report(holder, rounds);
  }
  void wait_a_day() {
    ledger.enter_term(0, now += 24 * 3600 * second);
    pass(0);
    reload();
  }
  // The first report of a host that has just started.
  HostAnswer restart(JournalId journal, SegmentId segment, HistoryId heard_of = 0) {
    HostReport report{journal, journal, "", journal, {"host"}};
    report.roster = {"host", 1, heard_of, {{0, 1}, {{"host"}}}, true, {"host"}};
    report.is_doubtful = true;
    return std::get<HostAnswer>(std::get<GatewayAnswer>(commit(GatewayReport{segment, report})).content);
  }
  SensorSet unheard() const { return ledger.seats().unheard_sensors(ledger.seat_view()); }

  const SensorSet downstairs = sensor_range(4, 6);
  PlainJournal upper{*this, 1, 0};
  Bytes backup;
};

TEST_F(GateTest, AnEditThatNamesMoreLostIdsThanItHasAwaitsOnlyItsOwn) {
  restore(backup);
  edit([](Campus&) {}, 1'000'000);
  reload();
  EXPECT_EQ(ledger.seats().unheard().end_id(), 6);
}

TEST_F(GateTest, NoTimerGivesUpAGatewayThatBeganAfterTheBackup) {
  PlainJournal later(*this, 2, 1);
  later.serve(2, downstairs);
  for (const bool has_disks : {true, false}) {
    has_disks ? restore_on_same_disks(backup) : restore(backup);
    if (!has_disks) commit(Expire::of_unheard(sensor_range(0, 4)));
    ASSERT_TRUE(replay(upper, 1, {5, 50}));
    wait_a_day();
    EXPECT_EQ(ledger.final_below(), 5);
    later.tell();
    if (!has_disks) retire_unheard();
    ASSERT_TRUE(replay(later, 2, {5, 20}));
    EXPECT_EQ(ledger.final_below(), 20);
  }
}

TEST_F(GateTest, OnTheSameDisksNoRoundWaitsForSensorsThatHadNoGateway) {
  restore_on_same_disks(backup);
  ASSERT_TRUE(replay(upper, 1, {5, 50}));
  wait_a_day();
  EXPECT_EQ(ledger.final_below(), 50);
}

TEST_F(GateTest, NoSourceEndsTheWaitOrTakesARoundBeforeAPersonHasSpoken) {
  restore(backup);
  wait_a_day();
  EXPECT_FALSE(replay(upper, 1, {5, 50}));
  EXPECT_EQ(claim(9, 4, 5).grant.state, LeaseState::held);
  EXPECT_EQ(unheard(), sensor_range(0, 6));
}

TEST(Gate, AfterAnOverrideWithoutGatewaysASenderEndsTheWaitOnlyForItsOwnSensors) {
  testing::LedgerRig rig;
  rig.restore(rig.checkpoint());
  rig.claim(8, 0, 4);
  rig.claim(9, 4, 5);
  EXPECT_EQ(rig.ledger.seats().unheard_sensors(rig.ledger.seat_view()), sensor_set({5}));
}

TEST_F(GateTest, OnTheSameDisksASiteThatIsAwayKeepsOnlyItsOwnRowsIncomplete) {
  move(4, 1), move(5, 1), move(3, 0);
  PlainJournal(*this, 2, 1).serve(2, sensor_range(6, 8));
  upper.end(1, 5).tell();
  upper.mark_delivered(1).serve(3, sensor_set({8}));
  const auto complete_below = [&](SensorId id) {
    return ledger.complete_below().at(ledger.campus()->sensors[id].series);
  };
  backup = checkpoint();
  for (const bool lacks_edit : {false, true}) {
    if (lacks_edit) move(6, 1);
    restore_on_same_disks(backup);
    ASSERT_TRUE(replay(upper, 3, {5, 50}));
    wait_a_day();
    EXPECT_EQ(complete_below(8), lacks_edit ? 5 : 50);
    EXPECT_EQ(complete_below(6), 5);
  }
}

TEST_F(GateTest, AGatewayThatCameAndLeftIsAwaitedBesideItsSuccessor) {
  PlainJournal gone(*this, 2, 1);
  PlainJournal successor(*this, 3, 1);
  gone.serve(2, downstairs);
  gone.want({}).end(2, 10).tell();
  gone.attach(2, 10);
  gone.mark_delivered(2).tell();
  successor.serve(3, downstairs);
  restore_on_same_disks(backup);
  restore_on_same_disks(backup);
  ASSERT_TRUE(replay(upper, 1, {5, 50}) && replay(successor, 3, {10, 40}));
  wait_a_day();
  EXPECT_EQ(ledger.final_below(), 5);
  commit(ledger.retirement_of(downstairs));
  EXPECT_EQ(ledger.final_below(), 40);
}

TEST_F(GateTest, ARetirementOutlastsARestoreOnTheSameDisks) {
  commit(ledger.retirement_of(sensor_range(0, 4)));
  restore_on_same_disks(backup);
  EXPECT_FALSE(ledger.seats().awaits_gateways());
  EXPECT_TRUE(upper.tell().is_retired);
}

TEST_F(GateTest, AGatewayThatWasAwayTakesNoRoundsOfASuccessorThatIsLate) {
  commit(ledger.retirement_of(sensor_range(0, 4)));
  PlainJournal successor(*this, 2, 0);
  successor.serve(2, sensor_range(0, 4));
  restore(backup);
  restart(1, 0);
  wait_a_day();
  EXPECT_FALSE(replay(upper, 1, {5, 50}));
  successor.tell();
  retire_unheard();
  EXPECT_TRUE(replay(successor, 2, {5, 20}));
}

// It would acknowledge readings for rounds that its successor has.
TEST_F(GateTest, AGatewayStaysInDoubtWhileAnothersLeaseMayShowThatItWasRetired) {
  commit(ledger.retirement_of(sensor_range(0, 4)));
  PlainJournal successor(*this, 2, 0);
  successor.serve(2, sensor_range(0, 4));
  restore(backup);
  ASSERT_EQ(successor.tell().leases.at(0).state, LeaseStanding::State::waiting);
  ASSERT_TRUE(restart(1, 0).is_unsure);
  upper.tell();
  retire_unheard();
  EXPECT_TRUE(restart(1, 0).is_unsure);
  successor.tell();
  EXPECT_TRUE(restart(1, 0).is_retired);
}

TEST_F(GateTest, ThePersonIsToldOfARetiredGatewayWhoseJournalNoHostHasReported) {
  commit(ledger.retirement_of(sensor_range(0, 4)));
  PlainJournal successor(*this, 2, 0);
  successor.serve(2, sensor_range(0, 4));
  restore(backup);
  HostReport report{2, 2, "", 2, {"host"}};
  report.predecessors = {{0, 1}};
  commit(GatewayReport{0, report});
  successor.tell();
  const auto names_it = [](const std::string& text) { return text.find(gateway_id(1)) != std::string::npos; };
  EXPECT_TRUE(names_it(restore_waits(ledger).at(0)));
  EXPECT_EQ(restore_waits(ledger).at(0).find("loses nothing"), std::string::npos);
  EXPECT_TRUE(std::ranges::any_of(costs_of_ending_restore_waits(unheard(), {}, ledger), names_it));
  upper.want({}).end(1, 5).tell();
  EXPECT_FALSE(std::ranges::any_of(costs_of_ending_restore_waits(unheard(), {}, ledger), names_it));
}

TEST_F(GateTest, OnlyAPersonVouchesForAGatewayThatWasAwayAndForItsRoster) {
  restore(backup);
  const HistoryId history = ledger.roll_call().history();
  restart(1, 0);
  EXPECT_NE(restart(1, 0, history).roster.value().roster.revision.history, history);
  retire_unheard();
  EXPECT_EQ(restart(1, 0, history).roster.value().roster.revision.history, history);
  ASSERT_TRUE(replay(upper, 1, {5, 50}));
  wait_a_day();
  EXPECT_EQ(ledger.final_below(), 50);
}

TEST_F(GateTest, ThoseThatAPersonHasVouchedForAllReportBeforeAnyDelivers) {
  commit(ledger.retirement_of(sensor_range(0, 4)));
  PlainJournal successor(*this, 2, 0);
  successor.serve(2, sensor_range(0, 4));
  restore(backup);
  restart(1, 0);
  restart(2, 0);
  retire_unheard();
  retire_unheard();
  wait_a_day();
  EXPECT_FALSE(replay(upper, 1, {5, 50}));
  EXPECT_TRUE(replay(successor, 2, {5, 20}));
}

// The backup does not know that the gateway has since taken the lower floor on. A host was away during the
// restore, and the person vouches for the gateway when it has reported only for the upper floor.
TEST_F(GateTest, RoundsWaitUntilAGatewayHasReportedForAllItsSegments) {
  PlainJournal lower(*this, 1, 1);
  lower.serve(2, downstairs);
  upper.told.segments_to_replay = lower.told.segments_to_replay = {0, 1};
  for (const bool is_given_up : {false, true}) {
    restore(backup);
    ASSERT_TRUE(restart(1, 0).is_unsure);
    wait_a_day();
    upper.tell();
    retire_unheard();
    wait_a_day();
    EXPECT_EQ(std::ranges::max(ledger.complete_below()), 5);
    EXPECT_FALSE(ledger.as_lost().is_whole);
    EXPECT_NE(restore_waits(ledger).at(1).find("for all its segments"), std::string::npos);
    if (is_given_up) {
      retire_unheard();
    } else {
      ASSERT_TRUE(replay(lower, 2, {5, 20}));
    }
    ASSERT_TRUE(replay(upper, 1, {5, 50}));
    EXPECT_EQ(ledger.final_below(), is_given_up ? 50 : 20);
  }
}

TEST_F(GateTest, AnyEditEndsTheWaitForAGatewayWhoseSegmentIsLostForGood) {
  restore(backup);
  restart(2, 7);
  upper.tell();
  retire_unheard();
  ASSERT_TRUE(ledger.seats().awaits_gateways());
  edit([](Campus&) {});
  EXPECT_FALSE(ledger.seats().awaits_gateways());
}

TEST_F(GateTest, NoEditRenewsAWaitThatAPersonHasEnded) {
  restore(backup);
  upper.tell();
  retire_unheard();
  edit(
      [](Campus& next) {
        next.gateways = {{"planned", "host", {next.segments[1].name}}};
        testing::renumber(next, 0, 1);
      },
      7);
  EXPECT_FALSE(ledger.seats().awaits_gateways());
}

TEST_F(GateTest, ASensorThatWasOutOfTheBackupsCampusIsAwaitedWhenItReturns) {
  edit([](Campus& next) {
    std::erase(next.segments[1].sensors, 4);
    next.sensors[4].retired_in = next.version;
  });
  restore(checkpoint());
  edit(
      [](Campus& next) {
        Sensor sensor = next.sensors[4];
        std::tie(sensor.added_in, sensor.retired_in) = std::pair(next.version, next.sensors[5].retired_in);
        next.segments[1].sensors.push_back(6);
        next.sensors.push_back(sensor);
      },
      7);
  EXPECT_TRUE(unheard().contains(6));
}

TEST_F(GateTest, AListedStandbyIsNoSecondJournalToWaitFor) {
  edit([](Campus& next) {
    next.gateways = {{"main", "one", {next.segments[0].name}}, {"standby", "two", {next.segments[0].name}}};
  });
  restore(checkpoint());
  upper.tell();
  retire_unheard();
  EXPECT_FALSE(ledger.seats().awaits_gateways());
}

TEST_F(GateTest, ASensorThatMovesMeanwhileKeepsItsRoundsForItsNextGateway) {
  PlainJournal lower(*this, 2, 1);
  lower.serve(2, downstairs);
  restore_on_same_disks(checkpoint());
  ASSERT_TRUE(replay(upper, 1, {5, 50}));
  move(4, 0);
  lower.want({}).end(2, 5).tell();
  lower.mark_delivered(2).tell();
  upper.want(sensor_set({0, 1, 2, 3, 6})).tell();
  wait_a_day();
  upper.tell();
  EXPECT_EQ(upper.offered_from(6), 5);
}

TEST_F(GateTest, ANewGatewayGetsNoRoundThatANewerBackupMayHaveAsFinal) {
  wait_a_day();
  ASSERT_TRUE(replay(upper, 1, {5, 50}));
  for (const bool has_disks : {true, false}) {
    has_disks ? restore_on_same_disks(backup) : restore(backup);
    upper.tell();
    retire_unheard();
    wait_a_day();
    PlainJournal newcomer(*this, 2, 1);
    newcomer.want(downstairs).tell();
    EXPECT_GE(newcomer.answer.offer.value().seats.find(4)->rounds.first, 50);
  }
}

// An undone edit may have given that segment sensors, so nobody can vouch for the gateway before the edit.
TEST_F(GateTest, TheStatusAsksForAnEditIfAGatewayHasSpokenOnlyThroughAnEmptySegment) {
  edit([](Campus& next) {
    next.segments.push_back(next.segments[1]);
    next.segments.back().name = "empty";
    next.segments.back().sensors.clear();
  });
  restore(checkpoint());
  upper.tell();
  ASSERT_TRUE(restart(2, ledger.campus()->segments.size() - 1).is_unsure);
  retire_unheard();
  EXPECT_TRUE(ledger.seats().awaits_gateways());
  const std::vector<std::string> waits = restore_waits(ledger);
  ASSERT_EQ(waits.size(), 1);
  EXPECT_NE(waits.front().find("`grove apply`"), std::string::npos);
  edit([](Campus&) {});
  EXPECT_FALSE(ledger.seats().awaits_gateways());
  EXPECT_TRUE(restore_waits(ledger).empty());
}

// This pins a known issue. The journal's other sensors should deliver, and rounds should then go on.
TEST_F(GateTest, KnownIssueALateGatewayMakesRoundsWaitWhileABindingSenderHasOneOfItsSensors) {
  PlainJournal lower(*this, 2, 1);
  lower.serve(2, downstairs);
  restore(backup);
  upper.tell();
  retire_unheard();
  wait_a_day();
  ASSERT_EQ(claim(9, 4, 5, true).grant.state, LeaseState::active);
  EXPECT_EQ(lower.tell().leases.at(0).state, LeaseStanding::State::waiting);
  EXPECT_TRUE(ledger.seats().awaits_gateways());
}

}  // namespace
}  // namespace grove
