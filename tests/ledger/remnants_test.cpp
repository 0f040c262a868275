// A gateway delivered after the backup, and was then retired.

#include <gtest/gtest.h>

#include "support/ledger_rig.h"

namespace grove {
namespace {

using testing::PlainJournal;
using State = LeaseStanding::State;

// The backup has its rounds up to 5, and the lost log up to 10, where its successor began. It has passed 15.
struct Remnants : ::testing::Test, testing::LedgerRig {
  Remnants() {
    commit(Expire{testing::sensor_range(0, 4)});
    empty_backup = checkpoint();
    const testing::Holder holder = retired.serve(1, sensors);
    report(holder, {0, 5});
    backup = checkpoint();
    report(holder, {5, 10});
    commit(ledger.retirement_of(sensors));
    successor.serve(2, sensors);
  }

  void come_back() { retired.want({}).end(1, 15).tell(); }
  void wait_a_day() {
    pass(24 * 3600 * second);
    reload();
  }
  RoundRange room() { return retired.tell().leases.at(0).seats.find(4)->rounds; }

  const SensorSet sensors = testing::sensor_range(4, 6);
  PlainJournal retired{*this, 1, 1};
  PlainJournal successor{*this, 2, 1};
  Bytes empty_backup;
  Bytes backup;
};

TEST_F(Remnants, RoundsWaitForOneThatHadReturnedAndItFillsThemUpToItsSuccessor) {
  come_back();
  restore_on_same_disks(backup);
  restore_on_same_disks(backup);
  successor.tell();
  ASSERT_TRUE(report(successor.attach(2), {10, 20}));
  wait_a_day();
  EXPECT_EQ(ledger.final_below(), 5);
  ASSERT_EQ(retired.tell().leases.at(0).state, State::open);
  EXPECT_EQ(room(), (RoundRange{0, 10}));
  EXPECT_FALSE(report(retired.attach(1), {4, 5})) << "no cell counts twice";
  EXPECT_TRUE(report(retired.attach(1), {5, 10}));
  EXPECT_TRUE(retired.want(sensors).mark_delivered(1).tell().is_retired);
  EXPECT_FALSE(retired.answer.offer);
  successor.attach(2);
  EXPECT_EQ(ledger.final_below(), 20);
}

TEST_F(Remnants, ItWaitsForItsSuccessorHoweverLateThatIs) {
  come_back();
  const Bytes lost = checkpoint();
  for (const Bytes& each : {backup, empty_backup}) {
    load(lost);
    restore_on_same_disks(each);
    wait_a_day();
    EXPECT_EQ(retired.tell().leases.at(0).state, State::waiting);
    successor.tell();
    ASSERT_EQ(retired.tell().leases.at(0).state, State::open);
    EXPECT_EQ(room(), (RoundRange{0, 10}));
  }
}

TEST_F(Remnants, NoRoundWaitsForOneThatNeverReturned) {
  restore_on_same_disks(backup);
  successor.tell();
  ASSERT_TRUE(report(successor.attach(2), {10, 20}));
  wait_a_day();
  EXPECT_EQ(ledger.final_below(), 20);
  come_back();
  EXPECT_EQ(retired.answer.leases.at(0).state, State::retired);
}

// A member can give its leases up on the answer to its own question, and then never reports them.
TEST_F(Remnants, RoundsWaitForOneWhoseMemberHasOnlyAskedAboutIt) {
  const Bytes lost = checkpoint();
  for (const bool has_copy : {true, false}) {
    load(lost);
    HostReport question{1, 9, "", 1, {"host"}};
    question.roster = {"host", 1, 0, {{0, 1}, {{"host"}}}, true};
    question.copy_end.index = has_copy ? 7 : 0;
    // Only the first question changes the list of hosts. The leader answers others without its log if it can.
    commit(GatewayReport{1, HostReport{1, 9, "", 1, {"host"}}});
    if (!ledger.peek({1, question}, now)) commit(GatewayReport{1, question});
    EXPECT_TRUE(ledger.peek({1, question}, now));

    restore_on_same_disks(backup);
    successor.tell();
    ASSERT_TRUE(report(successor.attach(2), {10, 20}));
    wait_a_day();
    EXPECT_EQ(ledger.final_below(), has_copy ? 5 : 20);
    retired.told.pass.roster = {ledger.roll_call().history(), 9};
    come_back();
    EXPECT_EQ(retired.answer.leases.at(0).state, has_copy ? State::open : State::retired);
  }
}

TEST_F(Remnants, OnceItHasReturnedInOneSegmentRoundsWaitForItsOthers) {
  load(backup);
  PlainJournal other{*this, 1, 0};
  other.serve(3, testing::sensor_range(0, 4));
  const Bytes of_both = checkpoint();
  commit(ledger.retirement_of(testing::sensor_range(0, 6)));
  restore_on_same_disks(of_both);
  come_back();
  wait_a_day();
  restore_on_same_disks(of_both);
  retired.tell();
  wait_a_day();
  EXPECT_TRUE(ledger.seats().awaited().contains({0, 1}));
  EXPECT_EQ(other.want({}).end(3, 15).tell().leases.at(0).state, State::open);
  EXPECT_FALSE(ledger.seats().awaits_gateways());
}

TEST_F(Remnants, OnlyItsSuccessorDoubtsItsUnansweredWrites) {
  restore_on_same_disks(backup);
  successor.tell();
  wait_a_day();
  successor.want({}).end(2, 20).tell();
  PlainJournal next{*this, 3, 1};
  ASSERT_TRUE(next.want(sensors).tell().offer);
  EXPECT_TRUE(next.answer.orphans.empty());
}

TEST_F(Remnants, OneThatRanOnTakesNoRoundOfALateSuccessorAndLosesNoneOfItsOwn) {
  restore(backup);
  retired.tell();
  wait_a_day();
  EXPECT_EQ(retired.attach(1).grant.state, LeaseState::held);
  EXPECT_EQ(successor.tell().leases.at(0).first_round, 10);
  come_back();
  retire_unheard();
  ASSERT_EQ(retired.tell().leases.at(0).state, State::open);
  EXPECT_EQ(room(), (RoundRange{0, 10}));
}

TEST_F(Remnants, NorDoesOneThatHadEndedItsSeatsPastTheSuccessorsStart) {
  restore(backup);
  come_back();
  successor.tell();
  ASSERT_TRUE(retired.tell().is_retired);
  retire_unheard();
  EXPECT_EQ(room(), (RoundRange{0, 10}));
}

TEST_F(Remnants, ItKeepsTheRoundsOfItsEarlyReadingsThatNoOtherSeatHas) {
  retired.want({}).end(1, 15);
  std::exchange(retired.lease(1).seats, {}).for_each([&](SensorId id, Seat seat) {
    seat.ahead = RoundSet({18, 22});
    retired.lease(1).seats.append(id, seat);
  });
  retired.tell();
  successor.want({}).end(2, 20).tell();
  restore_on_same_disks(backup);
  successor.tell();
  EXPECT_EQ(retired.tell().leases.at(0).seats.find(4)->ahead, RoundSet({20, 22}));
}

TEST_F(Remnants, APersonCanGiveItUpAgain) {
  come_back();
  restore_on_same_disks(backup);
  successor.tell();
  commit(ledger.retirement_of(sensors));
  EXPECT_FALSE(ledger.seats().awaits_gateways());
  EXPECT_EQ(retired.tell().leases.at(0).state, State::retired);
  EXPECT_FALSE(successor.tell().is_retired);
}

TEST_F(Remnants, OfTwoThatWereRetiredInTurnTheLaterGoesFirst) {
  come_back();
  report(successor.attach(2), {10, 20});
  commit(ledger.retirement_of(sensors));
  successor.want({}).end(2, 20).tell();
  restore_on_same_disks(backup);
  for (int turn = 0; turn < 2; ++turn) successor.tell(), retired.tell();
  ASSERT_EQ(retired.tell().leases.at(0).state, State::open);
  EXPECT_EQ(room(), (RoundRange{0, 10}));
  EXPECT_EQ(successor.tell().leases.at(0).first_round, 10);
}

}  // namespace
}  // namespace grove
