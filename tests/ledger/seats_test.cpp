#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/ledger_rig.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using testing::Holder;
using testing::PlainJournal;
using testing::reading_of;
using testing::sensor_range;
using testing::sensor_set;
using State = LeaseStanding::State;

// Two journals share the segment of the sensors 4 and 5. The other sensors have replayed 50 rounds.
struct SeatsTest : ::testing::Test, testing::LedgerRig {
  SeatsTest() {
    Holder replay = holder_of(100, sensor_range(0, 4), false);
    replay.request.dating.is_replay = true;
    ask(replay);
    report(replay, {0, 50});
  }

  // Lease 1 has both sensors, with rows below 9 and a seal at 2.
  Holder serve_both() {
    Holder holder = one.serve(1, both);
    supplement(holder, 0, {2, true});
    report(holder, {0, 9});
    return holder;
  }

  const SensorSet both = sensor_range(4, 6);
  PlainJournal one{*this, 1, 1};
  PlainJournal other{*this, 2, 1};
};

TEST_F(SeatsTest, AnOfferFencesAnOrdinarySourceAndStartsPastItsHoles) {
  const Holder source = claim(9, 4, 5);
  report(source, {0, 3});
  report(source, {5, 7});
  one.want(both).tell();
  EXPECT_EQ(one.offered_from(4), 7);
  EXPECT_EQ(one.offered_from(5), 0);
  EXPECT_FALSE(report(source, {7, 8}));
}

TEST_F(SeatsTest, RoundsWaitForAnUnansweredOfferWithNoTimer) {
  one.want(both).tell();
  reload();
  commit(Expire{both});
  pass(3600 * second);
  EXPECT_EQ(ledger.final_below(), 0);
  EXPECT_EQ(claim(9, 4, 5).grant.state, LeaseState::held);
  EXPECT_FALSE(other.want(both).tell().offer);
  EXPECT_EQ(other.answer.held, both);
  one.want({}).tell();
  EXPECT_EQ(ledger.final_below(), 50);
}

TEST_F(SeatsTest, ARepeatedReportGetsTheSameOfferWithoutAnEntryAndAnOutdatedOneIsNotTaken) {
  const SeatOffer offer = one.want(both).tell().offer.value();
  const GatewayReport first = one.report();
  EXPECT_EQ(std::get<SeatAnswer>(ledger.peek(first, now).value().content).offer.value().order, offer.order);
  one.adopt(1);
  EXPECT_FALSE(ledger.peek(one.report(), now));
  one.tell();
  EXPECT_FALSE(std::get<SeatAnswer>(std::get<GatewayAnswer>(commit(first)).content).is_taken);
  EXPECT_TRUE(report(one.attach(1), {0, 1}));
}

TEST_F(SeatsTest, ABindingSendersSensorIsOfferedOnlyAfterItsGoodbye) {
  const Holder sender = claim(9, 4, 5, true);
  one.serve(1, both);
  EXPECT_EQ(one.lease(1).seats.sensors(), sensor_set({5}));
  EXPECT_EQ(one.answer.held, sensor_set({4}));
  EXPECT_TRUE(report(sender, {0, 7}));
  say_goodbye(sender);
  one.tell();
  EXPECT_EQ(one.offered_from(4), 7);
}

TEST_F(SeatsTest, NoRequestWithoutAPassTouchesAGatewaysLease) {
  const Holder gateway = serve_both();
  Holder sender = holder_of(1, both, true);
  EXPECT_EQ(ask(sender, {40, 40}).state, LeaseState::held);
  say_goodbye(sender);
  EXPECT_TRUE(report(gateway, {9, 10}));
}

TEST_F(SeatsTest, ASensorMovesToAnotherJournalWhereItsSeatEndsAndLateReadingsStayBehind) {
  const Holder first = serve_both();
  EXPECT_FALSE(other.want(sensor_set({5})).tell().offer);
  EXPECT_TRUE(one.tell().is_contested);
  one.want(sensor_set({4})).end_seats(1, 12, 5).tell();
  const Holder next = other.serve(2, sensor_set({5}));
  EXPECT_EQ(other.lease(2).seats.find(5)->rounds.first, 12);
  EXPECT_FALSE(supplement(first, 0, {2, true}, {reading_of(5, 12)}));
  EXPECT_FALSE(supplement(next, 0, {12, true}, {reading_of(5, 11)}));
  EXPECT_TRUE(supplement(first, 0, {2, true}, {reading_of(5, 11)}));
  EXPECT_EQ(ledger.final_below(), 2);
}

TEST_F(SeatsTest, ASensorsLeasesSendTheirRowsInTurnAndRoundsWaitForEachSeal) {
  const Holder first = serve_both();
  EXPECT_EQ(one.end(1, 12).serve(2, both).grant.state, LeaseState::held);
  EXPECT_TRUE(report(first, {9, 12}));
  const Holder next = one.attach(2);
  EXPECT_FALSE(report(first, {12, 13}));
  EXPECT_TRUE(report(next, {12, 30}));
  reload();
  EXPECT_TRUE(one.attach(1).grant.has_all_rows.value_or(false));
  EXPECT_THAT(ledger.complete_below(), ElementsAre(2));
  supplement(first, 0, {7, true});
  EXPECT_EQ(ledger.final_below(), 7);
  one.mark_delivered(1).tell();
  EXPECT_EQ(ledger.final_below(), 30);
}

TEST_F(SeatsTest, RoundsFollowASealAsSoonAsItsLeaseIsKnownToHaveNoRows) {
  one.want(both).tell();
  one.adopt(1).tell();
  ASSERT_TRUE(supplement(holder_of(1, both, true), 0, {7, true}));
  one.want({}).end_rows(1, 0).tell();
  EXPECT_EQ(ledger.final_below(), 7);
}

TEST_F(SeatsTest, NoOfferReachesIntoADeliveredSeatWhileAnEarlierOneAwaitsLateReadings) {
  serve_both();
  ASSERT_TRUE(report(one.end(1, 9).serve(2, both), {9, 20}));
  one.want({}).end(2, 20).tell();
  one.mark_delivered(2).tell();
  other.want(both).tell();
  EXPECT_EQ(other.offered_from(4), 20);
}

TEST_F(SeatsTest, NorDoesASourceReachIntoOneThatSentNoRowsAndWasDeliveredFirst) {
  serve_both();
  one.end(1, 9).tell();
  one.adopt(2).want({}).end_rows(2, 9).end_seats(2, 20).tell();
  ASSERT_TRUE(supplement(one.attach(2), 0, {9, true}, {reading_of(4, 19)}));
  one.mark_delivered(2).tell();
  // This keeps the rounds open.
  other.serve(3, sensor_set({5}));
  one.mark_delivered(1).tell();
  EXPECT_EQ(claim(9, 4, 5).grant.runs.at(0).start, 20);
}

TEST_F(SeatsTest, ASensorBetweenTwoGatewaysKeepsItsOpenRoundsForAMoment) {
  serve_both();
  other.want(both).tell();
  one.want({}).end(1, 5).tell();
  one.mark_delivered(1).tell();
  pass(5 * second);
  const Bytes waiting = checkpoint();
  other.tell();
  EXPECT_EQ(other.offered_from(4), 5);

  load(waiting);
  EXPECT_TRUE(ledger.has_overdue_finality(now + 5 * second));
  pass(5 * second);
  EXPECT_EQ(ledger.final_below(), 50);
}

TEST_F(SeatsTest, AnEditedSensorCountsUnderItsFormerIdUntilItsJournalEndsThatSeat) {
  const Holder first = serve_both();
  move(5, 0);
  PlainJournal upstairs(*this, 3, 0);
  EXPECT_FALSE(upstairs.want(sensor_set({6})).tell().offer);
  EXPECT_TRUE(upstairs.answer.held.empty()) << "it is on its way";
  EXPECT_EQ(claim(9, 6, 7).grant.state, LeaseState::held);
  EXPECT_TRUE(report(first, {9, 60}));
  EXPECT_EQ(one.tell().removals.at(0).sensors, sensor_set({5}));
  one.want(sensor_set({4})).end_seats(1, 60, 5).tell();
  upstairs.tell();
  EXPECT_EQ(upstairs.offered_from(6), 60);
}

TEST_F(SeatsTest, OnlyTheOperatorRetiresAJournalWhichThenHearsWhatTheLogHasAndGetsNoMore) {
  const Holder gateway = serve_both();
  commit(Expire{both});
  EXPECT_EQ(ledger.final_below(), 2);
  commit(ledger.retirement_of(sensor_set({4})));
  EXPECT_EQ(ledger.final_below(), 50);
  reload();
  EXPECT_FALSE(report(gateway, {50, 51}));
  EXPECT_FALSE(supplement(gateway, 0, {2, true}, {reading_of(4, 60)}));
  EXPECT_TRUE(one.tell().is_retired);
  EXPECT_EQ(one.answer.leases.at(0).state, State::retired);
  EXPECT_EQ(one.answer.leases.at(0).rows, RoundSet({0, 9}));
  EXPECT_FALSE(one.mark_delivered(1).tell().offer);
  EXPECT_EQ(other.serve(2, both).grant.frontier, 50);
}

TEST_F(SeatsTest, ARetiredSeatWhoseEndWasNeverHeardLeavesALaterSeatItsRounds) {
  const Holder earlier = serve_both();
  move(5, 0);
  PlainJournal downstairs(*this, 1, 0);
  const Holder later = downstairs.serve(2, sensor_set({6}), 60);
  ASSERT_TRUE(report(later, {60, 62}));
  ASSERT_TRUE(report(earlier, {9, 65}));
  commit(ledger.retirement_of(sensor_set({4})));
  for (const auto& [id, rounds] : ledger.stand_ins().rounds())
    EXPECT_FALSE(id == 5 && rounds->overlaps({60, no_round}));
}

TEST_F(SeatsTest, ALeaseThatWasNeverOfferedCountsNothing) {
  one.want(sensor_set({4})).tell();
  one.adopt(1).lease(1).seats.append(5, {{0, no_round}});
  EXPECT_EQ(one.tell().leases.at(0).state, State::retired);
  EXPECT_EQ(one.attach(1).grant.state, LeaseState::held);
}

TEST(Seats, NoHistoryRenumbersTheRoundsOfAnOffer) {
  testing::LedgerRig rig;
  PlainJournal journal(rig, 1, 1);
  journal.want(sensor_range(4, 6)).tell();
  Holder history = rig.holder_of(9, sensor_range(0, 4), false);
  history.request.dating = {false, rig.now - 900 * second, rig.now - second};
  rig.ask(history);
  EXPECT_EQ(journal.adopt(1).tell().leases.at(0).state, State::open);
}

}  // namespace
}  // namespace grove
