// A ledger whose log was restored, and the journals that know more than it does.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/ledger_rig.h"

namespace grove {
namespace {

using ::testing::Each;
using testing::Holder;
using testing::PlainJournal;
using testing::sensor_range;
using testing::sensor_set;
using State = LeaseStanding::State;

// The backup has the leases 1 and 2 of the two floors, each with rounds up to 5.
struct RestoreTest : ::testing::Test, testing::LedgerRig {
  RestoreTest() {
    report(upper.serve(1, upstairs), {0, 5});
    report(lower.serve(2, downstairs), {0, 5});
    backup = checkpoint();
  }

  // A person opens it before anybody has reported, so only the seats keep the journals apart.
  void restore_with_open_gate() {
    restore(backup);
    commit(Expire::of_unheard(sensor_range(0, ledger.campus()->sensors.size())));
  }
  // The journal's lease ends at this round, and has delivered all.
  static void finish(PlainJournal& journal, std::uint64_t token, Round end) {
    journal.want({}).end(token, end).tell();
    journal.attach(token, end);
  }
  bool replay(PlainJournal& journal, std::uint64_t token, RoundRange rounds) {
    journal.tell();
    const Holder holder = journal.attach(token);
    return holder.grant.state == LeaseState::active && report(holder, rounds);
  }

  const SensorSet upstairs = sensor_range(0, 4);
  const SensorSet downstairs = sensor_range(4, 6);
  PlainJournal upper{*this, 1, 0};
  PlainJournal lower{*this, 2, 1};
  Bytes backup;
};

TEST_F(RestoreTest, NoSkipCountsBeforeItsJournalHasCompared) {
  restore_with_open_gate();
  EXPECT_EQ(lower.attach(2, 40).grant.state, LeaseState::held);
  EXPECT_EQ(lower.tell().leases.at(0).rows, RoundSet({0, 5}));
  EXPECT_EQ(lower.attach(2, 40).grant.frontier, 40);
}

TEST_F(RestoreTest, AReportToTheLostLogEndsNoLease) {
  restore(backup);
  commit(lower.mark_delivered(2).report());
  EXPECT_TRUE(ledger.leases().find(2)->binds());
}

TEST_F(RestoreTest, RoundsWaitWithNoTimerForEachJournalThatHadSeatsUnlessItIsRetired) {
  restore_with_open_gate();
  ASSERT_TRUE(replay(upper, 1, {5, 50}));
  pass(100 * RollCall::duration);
  EXPECT_EQ(ledger.final_below(), 5);
  EXPECT_THAT(ledger.complete_below(), Each(5));
  commit(ledger.retirement_of(sensor_range(0, 6)));
  EXPECT_EQ(ledger.final_below(), 50);
  EXPECT_TRUE(replay(upper, 1, {50, 51})) << "the retirement is meant for the one that is missing";
}

TEST_F(RestoreTest, AJournalThatTheBackupLacksIsAwaitedUntilAPersonGivesItUp) {
  finish(lower, 2, 5);
  lower.mark_delivered(2).tell();
  backup = checkpoint();
  PlainJournal later(*this, 3, 1);
  later.serve(3, downstairs);
  restore(backup);
  upper.tell();
  pass(RollCall::duration - 1);
  later.tell();
  retire_unheard();
  ASSERT_TRUE(replay(upper, 1, {5, 50}));
  ASSERT_TRUE(replay(later, 3, {5, 20}));
  pass(1);
  EXPECT_EQ(ledger.final_below(), 20);

  restore(backup);
  upper.tell();
  pass(RollCall::duration);
  retire_unheard();
  ASSERT_TRUE(replay(upper, 1, {5, 50}));
  EXPECT_EQ(later.tell().leases.at(0).first_round, 50);
  EXPECT_FALSE(replay(later, 3, {5, 20})) << "those rounds are final";
}

TEST_F(RestoreTest, ThreeJournalsThatHadTheSameSensorsReplayInAnyOrder) {
  PlainJournal middle(*this, 3, 1);
  PlainJournal last(*this, 4, 1);
  finish(lower, 2, 10);
  middle.serve(3, downstairs);
  finish(middle, 3, 15);
  last.serve(4, downstairs);
  const std::array journals{&lower, &middle, &last};
  std::array<Round, 3> order{0, 1, 2};
  for (bool has_more = true; has_more; has_more = std::ranges::next_permutation(order).found) {
    restore_with_open_gate();
    std::multiset<Round> counted;
    for (std::size_t turn = 0; turn < 4; ++turn) {
      for (const Round each : order) {
        if (replay(*journals.at(each), 2 + each, {5 + 5 * each, 10 + 5 * each})) counted.insert(each);
        reload();
      }
    }
    EXPECT_THAT(counted, ::testing::ElementsAre(0, 1, 2)) << ::testing::PrintToString(order);
  }
}

TEST_F(RestoreTest, AJournalWhoseRetirementWasUndoneYieldsToItsSuccessorWhicheverComesFirst) {
  commit(ledger.retirement_of(downstairs));
  PlainJournal successor(*this, 3, 1);
  successor.serve(3, downstairs);

  restore_with_open_gate();
  EXPECT_EQ(successor.tell().leases.at(0).state, State::waiting);
  EXPECT_FALSE(replay(lower, 2, {5, 7})) << "those rounds may be the successor's";
  EXPECT_TRUE(replay(successor, 3, {5, 9}));
  EXPECT_TRUE(lower.tell().is_retired);

  restore_with_open_gate();
  ASSERT_TRUE(replay(lower, 2, {5, 7}));
  EXPECT_FALSE(replay(successor, 3, {5, 9})) << "no cell counts twice";
  EXPECT_TRUE(replay(successor, 3, {7, 9}));
}

TEST_F(RestoreTest, NobodyIsOfferedASensorWhileAJournalThatMayHaveItHasYetToSpeak) {
  lower.want(sensor_set({4})).end_seats(2, 5, 5).tell();
  restore(checkpoint());
  pass(RollCall::duration);
  PlainJournal newcomer(*this, 3, 1);
  EXPECT_FALSE(newcomer.want(sensor_set({5})).tell().offer);
  upper.tell(), lower.tell();
  EXPECT_FALSE(newcomer.tell().offer) << "one that the backup lacks may have had it";
  retire_unheard();
  EXPECT_TRUE(newcomer.tell().offer);
}

TEST_F(RestoreTest, RoundsWaitForAnEditThatAJournalHasAndItsSensorsKeepTheirRounds) {
  move(4, 1);
  lower.end(2, 5).serve(3, sensor_range(5, 7));
  restore_with_open_gate();
  ASSERT_TRUE(replay(upper, 1, {5, 50}));
  EXPECT_EQ(lower.tell().leases.at(1).state, State::waiting);
  pass(10 * RollCall::duration);
  EXPECT_EQ(ledger.final_below(), 5);
  EXPECT_THAT(ledger.complete_below(), Each(5));

  move(4, 1);
  lower.mark_delivered(2).tell();
  EXPECT_THAT(lower.attach(3, 50).grant.runs, Each(::testing::Field(&LeaseRun::start, 5)));
  EXPECT_FALSE(ledger.has_overdue_finality(now + RollCall::duration - 1));
  EXPECT_TRUE(ledger.has_overdue_finality(now + RollCall::duration));
  pass(RollCall::duration);
  EXPECT_EQ(ledger.final_below(), 50);
}

TEST_F(RestoreTest, ALeadersLaterCampusHoldsTheRoundsUntilOneEdit) {
  EXPECT_FALSE(std::get<bool>(commit(AwaitEdit{9})));
  restore(backup);
  commit(AwaitEdit{9});
  pass(10 * RollCall::duration);
  EXPECT_TRUE(ledger.roll_call().holds_rounds());
  move(0, 1);
  EXPECT_FALSE(std::get<bool>(commit(AwaitEdit{9})));
  pass(RollCall::duration);
  EXPECT_FALSE(ledger.roll_call().holds_rounds());
}

TEST_F(RestoreTest, ARetirementEndsNoWaitForAnEdit) {
  restore(backup);
  commit(AwaitEdit{9});
  commit(ledger.retirement_of(downstairs));
  pass(10 * RollCall::duration);
  EXPECT_TRUE(ledger.roll_call().holds_rounds());
  move(0, 1);
  pass(RollCall::duration);
  EXPECT_FALSE(ledger.roll_call().holds_rounds());
}

TEST(Restore, RoundsWithoutGatewaysDoNotWait) {
  testing::LedgerRig rig;
  rig.restore(rig.checkpoint());
  EXPECT_FALSE(rig.ledger.roll_call().holds_rounds());
}

TEST(Restore, ABindingSenderWhoseLeaseWasLostHasTheRollCallToTakeAnother) {
  testing::LedgerRig rig;
  const Holder plain = rig.claim(1, 0, 4);
  rig.say_goodbye(rig.claim(2, 4, 6, true));
  rig.restore(rig.checkpoint());
  rig.report(plain, {0, 9});
  EXPECT_EQ(rig.claim(3, 4, 6, true).grant.frontier, 0);
}

TEST_F(RestoreTest, RoundsWaitWithNoTimerForEachGatewayThatTheCampusNamesUnlessItIsRetired) {
  finish(lower, 2, 5);
  lower.mark_delivered(2).tell();
  const auto name_gateway = [](Campus& next) {
    next.gateways = {{"later", "host", {next.segments[1].name}}};
  };
  const Bytes before_edit = checkpoint();
  edit(name_gateway);
  backup = checkpoint();
  PlainJournal later(*this, 3, 1);
  later.serve(3, downstairs);
  for (const bool lacks_edit : {false, true}) {
    restore(lacks_edit ? before_edit : backup);
    if (lacks_edit) edit(name_gateway, 6);
    commit(Expire::of_unheard(upstairs));
    ASSERT_TRUE(replay(upper, 1, {5, 50}));
    lower.tell();
    pass(100 * RollCall::duration);
    EXPECT_EQ(ledger.final_below(), 5);
    const Bytes waiting = checkpoint();
    commit(ledger.retirement_of(downstairs));
    EXPECT_EQ(ledger.final_below(), 50);
    load(waiting);
    later.tell();
    retire_unheard();
    ASSERT_TRUE(replay(later, 3, {5, 20}));
    EXPECT_EQ(ledger.final_below(), 20);
  }
}

TEST_F(RestoreTest, ASensorOfAnEditThatIsAppliedAgainIsKeptForTheGatewayThatMayHaveHadIt) {
  const auto add_sensor = [](Campus& next) {
    Sensor sensor = next.sensors[0];
    sensor.name = "added in " + std::to_string(sensor.added_in = next.version);
    next.segments[0].sensors.push_back(next.sensors.size());
    next.sensors.push_back(sensor);
  };
  restore_with_open_gate();
  upper.tell();
  edit(add_sensor, 7);
  edit(add_sensor);
  upper.want(sensor_set({0, 1, 2, 3, 6, 7})).tell();
  EXPECT_EQ(upper.offered_from(6), no_round);
  EXPECT_NE(upper.offered_from(7), no_round) << "a gateway that is away holds up no later edit";
}

TEST_F(RestoreTest, AJournalThatIsLateStillHasTimeToSpeakInASegmentThatTheBackupLacks) {
  finish(lower, 2, 5);
  lower.mark_delivered(2).tell();
  backup = checkpoint();
  PlainJournal widened(*this, 1, 1);
  widened.serve(3, downstairs);
  restore(backup);
  pass(10 * RollCall::duration);
  upper.tell();
  pass(5 * second);
  widened.tell();
  retire_unheard();
  ASSERT_TRUE(replay(upper, 1, {5, 50}));
  ASSERT_TRUE(replay(widened, 3, {5, 20}));
  pass(RollCall::duration);
  EXPECT_EQ(ledger.final_below(), 20);
}

// The backup has neither of two journals that have had a sensor in turn. The later one is heard first.
struct LaterJournalFirst : RestoreTest {
  LaterJournalFirst() {
    finish(lower, 2, 5);
    lower.mark_delivered(2).tell();
  }
  void deliver_later_seat(SensorId sensor) {
    backup = checkpoint();
    earlier.serve(3, sensor_set({sensor}), 5);
    finish(earlier, 3, 10);
    later.serve(4, sensor_set({sensor}));
    finish(later, 4, 15);
    restore_with_open_gate();
    ASSERT_TRUE(replay(later, 4, {10, 15}));
    later.mark_delivered(4).tell();
  }

  PlainJournal earlier{*this, 3, 1};
  PlainJournal later{*this, 4, 1};
};

TEST_F(LaterJournalFirst, ItsRoundsAreNotTakenForThoseOfASenderWithAFormerId) {
  claim(9, 4, 5);
  move(4, 1);
  deliver_later_seat(6);
  EXPECT_TRUE(replay(earlier, 3, {5, 10}));
}

TEST_F(LaterJournalFirst, TheEarlierOneMayBeAwayForAWeek) {
  deliver_later_seat(4);
  pass(second * 7 * 24 * 3600);
  commit(Expire{});
  EXPECT_TRUE(replay(earlier, 3, {5, 10}));
}

TEST_F(LaterJournalFirst, AnEarlierEmptySeatLeavesItsSensorExpected) {
  backup = checkpoint();
  move(4, 1);
  earlier.serve(3, sensor_set({6}));
  finish(earlier, 3, 5);
  later.serve(4, sensor_set({6}));
  restore_with_open_gate();
  move(4, 1);
  edit([](Campus& next) {
    std::erase(next.segments[1].sensors, 6);
    next.sensors[6].retired_in = next.version;
  });
  ASSERT_TRUE(replay(later, 4, {5, 8}));
  earlier.tell();
  const StandInsBySensor stand_ins = ledger.stand_ins().rounds();
  ASSERT_EQ(stand_ins.size(), 1);
  EXPECT_TRUE(stand_ins.at(0).second->first_gap_in({5, 8}).empty());
}

TEST_F(RestoreTest, RowsWaitForASeatThatBeganBeforeItsEditWasAppliedAgain) {
  // The restored log knows of no lease of the sensor's former id.
  edit([](Campus& next) {
    Sensor sensor = next.sensors[4];
    sensor.name = "added";
    sensor.added_in = next.version;
    next.segments[1].sensors.push_back(next.sensors.size());
    next.sensors.push_back(sensor);
  });
  ASSERT_TRUE(replay(upper, 1, {5, 20}));
  backup = checkpoint();
  move(6, 1);
  PlainJournal later(*this, 3, 1);
  later.serve(3, sensor_set({7}));
  (later.lease(3).seats = {}).append(7, {{10, no_round}});

  restore(backup);
  pass(RollCall::duration / 2);
  edit([](Campus& next) { testing::renumber(next, 6, 1); }, 8);
  ASSERT_GT(ledger.effective_round(ledger.campus()->version), 10);
  for (PlainJournal* const journal : {&upper, &lower, &later}) journal->tell();
  pass(RollCall::duration);
  retire_unheard();
  later.tell();
  const SeriesId series = ledger.campus()->sensors[7].series;
  ASSERT_EQ(ledger.complete_below()[series], 10);
  const Holder holder = later.attach(3);
  EXPECT_EQ(ledger.complete_below()[series], 10);
  EXPECT_TRUE(report(holder, {10, 11}));
}

TEST_F(RestoreTest, AnEarlyReadingsRoundStaysTakenWhenOnlyALaterSeatTellsOfIt) {
  finish(lower, 2, 5);
  lower.mark_delivered(2).tell();
  backup = checkpoint();
  lower.serve(3, sensor_set({4}));
  (lower.lease(3).seats = {}).append(4, {{5, 10}, RoundSet({12, 13})});
  restore(backup);
  finish(lower, 3, 10);
  lower.mark_delivered(3).tell();
  upper.tell();
  retire_unheard();
  pass(RollCall::duration);
  EXPECT_EQ(lower.want(sensor_set({4})).tell().offer.value().seats.find(4)->taken, RoundSet({12, 13}));
}

}  // namespace
}  // namespace grove
