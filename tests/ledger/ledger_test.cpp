#include "protocol/ledger/ledger.h"

#include <gmock/gmock.h>

#include "support/ledger_rig.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using testing::Holder;
using testing::PlainJournal;
using testing::sensor_range;
using enum LeaseState;

constexpr Micros day = second * 24 * 3600;

struct LedgerTest : ::testing::Test, testing::LedgerRig {};

TEST_F(LedgerTest, TakesEachRoundOnceInAnyOrder) {
  const Holder holder = claim(1, 0, 4);
  EXPECT_TRUE(report(holder, {1, 2}));
  EXPECT_EQ(ledger.frontier(0), 0);
  EXPECT_FALSE(report(holder, {0, 2}));
  EXPECT_TRUE(report(holder, {0, 1}));
  EXPECT_FALSE(report(holder, {0, 2}));
  EXPECT_FALSE(report(holder, {1, 3}));
  EXPECT_EQ(ledger.frontier(0), 2);
}

TEST_F(LedgerTest, ARoundIsFinalOnlyOnceEveryExpectedSensorHasPassedIt) {
  report(claim(1, 0, 4), {0, 9});
  report(claim(2, 4, 5), {0, 5});
  EXPECT_EQ(ledger.final_below(), 0);
  commit(Expire{sensor_range(5, 6)});
  EXPECT_EQ(ledger.final_below(), 5);
}

TEST_F(LedgerTest, ANewTokenFencesTheWholeOfAnOlderLease) {
  Holder first = claim(1, 0, 4);
  report(first, {0, 3});
  const Holder twin = claim(2, 3, 4);
  EXPECT_EQ(twin.grant.runs.at(0).start, 3);
  EXPECT_FALSE(report(first, {3, 4}));
  EXPECT_TRUE(report(twin, {3, 4}));
  EXPECT_EQ(ask(first).state, fenced);
  EXPECT_EQ(first.grant.frontier, 3);
  EXPECT_TRUE(ledger.expected(0));
}

TEST_F(LedgerTest, ASuccessorFillsTheHolesThatAFencedSourceLeft) {
  const Holder first = claim(1, 0, 4);
  report(first, {0, 3});
  report(first, {5, 7});
  const Holder successor = claim(2, 0, 4);
  EXPECT_EQ(successor.grant.frontier, 3);
  EXPECT_EQ(successor.grant.reported.value(), RoundSet({5, 7}));
  EXPECT_FALSE(report(successor, {3, 6}));
  EXPECT_TRUE(report(successor, {3, 5}));
  EXPECT_EQ(ledger.frontier(0), 7);
}

TEST_F(LedgerTest, RefusesOtherSegmentsSensorsAnotherCampusAndAnotherSourcesToken) {
  const Holder holder = claim(1, 0, 4);
  EXPECT_EQ(claim(2, 3, 5).grant.state, not_allowed);
  EXPECT_EQ(claim(1, 4, 6).grant.state, not_allowed);
  Holder stale{{0, {3, false, false, sensor_range(0, 4), holder.request.attach.sensors_digest + 1}}};
  EXPECT_EQ(ask(stale).state, not_allowed);
  EXPECT_TRUE(report(holder, {0, 1}));
}

TEST_F(LedgerTest, ALapsedSourceHearsWhichRoundsWereLateAndResumesUnderANewIncarnation) {
  report(claim(1, 0, 4), {0, 9});
  Holder slow = claim(2, 4, 6);
  report(slow, {0, 2});
  commit(Expire{sensor_range(4, 6)});
  const Holder before = slow;
  EXPECT_EQ(ask(slow, {1, 2}).state, lapsed);

  // It runs late, so all that it has to offer is final already.
  EXPECT_EQ(ask(slow, {1, 5}).state, active);
  EXPECT_THAT(slow.grant.late, ElementsAre(RoundRange{2, 9}));
  EXPECT_FALSE(report(before, {9, 10}));
  EXPECT_TRUE(report(slow, {9, 10}));
}

TEST_F(LedgerTest, AGoodbyeWhileLapsedReleasesEverySensor) {
  report(claim(1, 0, 4), {0, 9});
  Holder leaver = claim(2, 4, 6);
  commit(Expire{sensor_range(4, 5)});
  leaver.request.attach.goodbye = true;
  EXPECT_EQ(ask(leaver).state, released);
  EXPECT_EQ(ledger.final_below(), 9);
}

TEST_F(LedgerTest, OnlyAGoodbyeOrTheOperatorEndsABindingLease) {
  report(claim(1, 0, 4), {0, 9});
  Holder sender = claim(2, 4, 6, true);
  commit(Expire{sensor_range(4, 6)});
  EXPECT_EQ(claim(3, 5, 6).grant.state, held);
  EXPECT_EQ(claim(4, 4, 6, true).grant.state, held);
  edit([](Campus& next) { next.sensors[5].retired_in = next.version; });
  EXPECT_EQ(ledger.final_below(), 0);
  EXPECT_TRUE(report(sender, {0, 2}));

  commit(ledger.retirement_of(sensor_range(4, 5)));
  EXPECT_EQ(ask(sender).state, retired);
  EXPECT_EQ(sender.grant.frontier, 2);
  EXPECT_EQ(ledger.final_below(), 9);
  EXPECT_EQ(claim(4, 4, 5, true).grant.state, active);
}

TEST_F(LedgerTest, FinalityFollowsATrailingSealAndEachSupplementCountsOnce) {
  report(claim(1, 0, 4), {0, 9});
  const Holder gateway = PlainJournal(*this, 1, 1).serve(2, sensor_range(4, 6));
  report(gateway, {0, 2});
  EXPECT_TRUE(supplement(gateway, 0, {2, true}));
  report(gateway, {2, 9});
  EXPECT_EQ(ledger.final_below(), 2);
  EXPECT_THAT(ledger.complete_below(), ElementsAre(2));

  const Partial late = testing::uniform_partial(sensor_range(4, 5), {3, 5});
  EXPECT_TRUE(supplement(gateway, 0, {3, true}, {late}));
  EXPECT_FALSE(supplement(gateway, 0, {3, true}, {late}));
  EXPECT_FALSE(supplement(gateway, 2, {3, true}, {testing::uniform_partial(sensor_range(5, 6), {2, 3})}));
  EXPECT_FALSE(supplement(gateway, 2, {3, true}, {testing::uniform_partial(sensor_range(3, 4), {6, 7})}));
  // A word from before the seal began to trail may still be on its way.
  supplement(gateway, 2, {2, false});
  EXPECT_EQ(ledger.final_below(), 3);
  supplement(gateway, 2, {9, false});
  EXPECT_EQ(ledger.final_below(), 9);
}

TEST_F(LedgerTest, AWrongClockHarmsOnlyItsOwnSensors) {
  constexpr Round stray = 5'000'000;
  Holder right = claim(1, 0, 4);
  report(right, {0, 9});
  Holder wrong = claim(2, 4, 6);
  ask(wrong, {stray, stray + 1});
  EXPECT_TRUE(report(wrong, {stray, stray + 1}));
  for (Holder* holder : {&right, &wrong}) {
    holder->request.attach.goodbye = true;
    ask(*holder);
  }
  EXPECT_EQ(ledger.final_below(), 9);
  EXPECT_EQ(claim(3, 0, 4).grant.frontier, 9);
  edit([](Campus& next) { next.sensors.push_back(next.sensors.back()); });
  EXPECT_EQ(ledger.frontier(6), 9);

  commit(Expire{sensor_range(0, 7)});
  const Micros wait = stray * ledger.clock().period;
  EXPECT_TRUE(ledger.has_overdue_finality(now + wait));
  pass(wait);
  EXPECT_EQ(ledger.final_below(), stray + 1);
}

struct StraysTest : LedgerTest {
  static constexpr Round far = 5'000'000;

  StraysTest() { report(right, {0, 9}); }
  Holder leap(std::uint64_t token, SensorId sensor, Round round) {
    Holder holder = claim(token, sensor, sensor + 1);
    ask(holder, {round, round + 1});
    EXPECT_TRUE(report(holder, {round, round + 1}));
    return holder;
  }
  static auto is_run(Round start, const RoundSet& taken = {}) {
    return ::testing::AllOf(::testing::Field(&LeaseRun::start, start),
                            ::testing::Field(&LeaseRun::taken, taken));
  }

  Holder right = claim(1, 0, 4);
  const RoundSet far_round{{far, far + 1}};
};

TEST_F(StraysTest, TheNextLeaseStartsAtThePresentAndLacksOnlyTheFarCell) {
  const Holder wrong = leap(2, 4, far);
  const std::vector<Round> complete = ledger.complete_below();
  reload();
  const Holder next = claim(3, 4, 6);
  EXPECT_THAT(next.grant.runs, ElementsAre(is_run(9, far_round), is_run(0)));
  EXPECT_EQ(ledger.complete_below(), complete);
  EXPECT_FALSE(report(wrong, {far + 1, far + 2}));
  commit(ledger.retirement_of(sensor_range(4, 6)));
  reload();
  const Holder gateway = PlainJournal(*this, 1, 1).serve(4, sensor_range(4, 6));
  EXPECT_THAT(gateway.grant.runs, ElementsAre(is_run(9, far_round), is_run(9)));
  report(right, {9, 20});
  EXPECT_EQ(ledger.final_below(), 9);
  EXPECT_TRUE(report(gateway, {9, 20}));
  EXPECT_EQ(ledger.final_below(), 20);
}

TEST_F(StraysTest, EveryLeapIsRememberedHoweverManyThereAre) {
  for (Round count = 200; count > 0; --count) leap(count + 1, 4, far + count * count);
  const RoundSet taken = claim(999, 4, 5).grant.runs.at(0).taken;
  EXPECT_LE(taken.ranges().size(), 64);
  for (Round count = 200; count > 0; --count) EXPECT_TRUE(taken.contains(far + count * count));
  EXPECT_FALSE(taken.overlaps({0, far}));
}

TEST_F(StraysTest, ASupplementInARoundThatWasLeaptOverStaysTaken) {
  Holder gateway = PlainJournal(*this, 1, 1).serve(2, sensor_range(4, 5));
  supplement(gateway, 0, {0, true});
  ask(gateway, {far + 9, far + 9});
  EXPECT_TRUE(
      supplement(gateway, 0, {0, true}, {testing::uniform_partial(sensor_range(4, 5), {far, far + 1})}));
  commit(ledger.retirement_of(sensor_range(4, 5)));
  EXPECT_THAT(claim(3, 4, 5).grant.runs, ElementsAre(is_run(9, far_round)));
}

TEST_F(LedgerTest, AReplayOfMostSensorsLeapsAheadOfTheClock) {
  commit(Expire{sensor_range(4, 6)});
  Holder replay = claim(1, 0, 4);
  ask(replay, {5'000'000, 5'000'001});
  report(replay, {5'000'000, 5'000'001});
  EXPECT_EQ(ledger.final_below(), 5'000'001);
}

TEST_F(StraysTest, TheOldAndNewIdsOfAMinorityDoNotPassForMostSensors) {
  leap(2, 4, far);
  leap(3, 5, far);
  edit([](Campus& next) {
    for (const SensorId sensor : {4, 5}) {
      next.sensors.push_back(next.sensors[sensor]);
      next.sensors.back().added_in = next.sensors[sensor].retired_in = next.version;
    }
  });
  leap(4, 6, far + 5);
  reload();
  leap(5, 7, far + 5);
  EXPECT_EQ(ledger.present(), 9);
  commit(Expire{sensor_range(0, 4)});
  EXPECT_EQ(ledger.final_below(), 9);
}

TEST_F(StraysTest, ALeapOfMostSensorsWaitsUntilItsSourceVouches) {
  commit(Expire{sensor_range(4, 6)});
  right.request.dating.doubts_leap = true;
  ask(right, {far, far + 1});
  report(right, {far, far + 1});
  reload();
  pass(second);
  EXPECT_EQ(ledger.final_below(), 9);
  right.request.dating.doubts_leap = false;
  ask(right, {far + 1, far + 1});
  EXPECT_EQ(ledger.final_below(), far + 1);
}

TEST_F(StraysTest, ALeapOfMostSensorsLeavesThePresentOpenUntilTheClockGetsThere) {
  commit(Expire{sensor_range(4, 6)});
  right.request.dating.doubts_leap = true;
  ask(right, {far, far + 1});
  report(right, {far, far + 1});
  const Ledger leapt = ledger;
  EXPECT_THAT(claim(2, 0, 4, true).grant.runs, ::testing::Each(is_run(9, far_round)));
  ledger = leapt;
  pass(far * ledger.clock().period);
  EXPECT_EQ(ledger.final_below(), far + 1);
}

TEST_F(LedgerTest, OnlyAnUnusedDeploymentMakesRoomForHistory) {
  const auto origin_after = [&](std::uint64_t token, Dating dating) {
    const SensorSet sensors = sensor_range(0, 4);
    Holder holder{{0, {token, false, false, sensors, sensors_digest(*ledger.campus(), sensors)}}};
    holder.request.dating = dating;
    return ask(holder).clock.origin_unix;
  };
  const Ledger unused = ledger;
  EXPECT_EQ(origin_after(1, {false, now - day, now}), now) << "it reaches into the deployment's life";
  ledger = unused;
  EXPECT_EQ(origin_after(1, {false, now - day + 1, now - 1}), now - day);
  EXPECT_EQ(origin_after(2, {false, now - 3 * day, now - 2 * day}), now - day);
}

TEST_F(LedgerTest, AJumpPastTheHorizonMovesNoFrontier) {
  Holder holder = claim(1, 0, 4);
  EXPECT_EQ(ask(holder, {horizon_rounds + 1, horizon_rounds + 1}).state, beyond_horizon);
  EXPECT_EQ(ledger.frontier(0), 0);
}

TEST_F(LedgerTest, RetiringASensorEndsItsLeaseAndNewSensorsStartAfterAllThatIsHeld) {
  Holder holder = claim(1, 0, 4);
  report(holder, {0, 3});
  edit([](Campus& campus) {
    campus.sensors.push_back(campus.sensors.back());
    campus.sensors[1].retired_in = campus.version;
  });
  EXPECT_FALSE(report(holder, {3, 4}));
  EXPECT_EQ(ask(holder).state, retired);
  EXPECT_EQ(holder.grant.frontier, 3);
  EXPECT_FALSE(ledger.expected(1));
  EXPECT_EQ(claim(2, 0, 4).grant.state, not_allowed);
  EXPECT_EQ(ledger.frontier(6), 3);
}

TEST_F(LedgerTest, AnAddedSensorIsAwaitedOnlyOnceItIsClaimed) {
  const Holder first_floor = claim(1, 0, 4);
  const Holder second_floor = claim(2, 4, 6);
  edit([](Campus& campus) { campus.sensors.push_back(campus.sensors.back()); });
  for (const Holder& holder : {first_floor, second_floor}) report(holder, {0, 3});
  EXPECT_EQ(ledger.final_below(), 3);
  claim(3, 6, 7);
  for (const Holder& holder : {first_floor, second_floor}) report(holder, {3, 5});
  EXPECT_EQ(ledger.final_below(), 3);
}

TEST_F(LedgerTest, AnAddedSensorLeavesCompleteRoundsCompleteThoughItsGatewaysSealTrails) {
  report(claim(1, 0, 4), {0, 9});
  PlainJournal journal(*this, 1, 1);
  const Holder gateway = journal.serve(2, sensor_range(4, 6));
  supplement(gateway, 0, {0, true});
  report(gateway, {0, 9});
  edit([](Campus& campus) {
    campus.series.push_back(campus.series.back());
    campus.sensors.push_back(campus.sensors.back());
    campus.sensors.back().series = 1;
    campus.sensors.back().added_in = campus.version;
  });
  ASSERT_THAT(ledger.complete_below(), ElementsAre(0, 9));
  ASSERT_EQ(journal.end(2, 9).serve(3, sensor_range(4, 7)).grant.state, active);
  EXPECT_THAT(ledger.complete_below(), ElementsAre(0, 9));
}

// Sensor 6 has a series of its own beside sensors 4 and 5, which are further behind.
struct CompletenessTest : LedgerTest {
  CompletenessTest() {
    edit([](Campus& campus) {
      campus.series.push_back(campus.series.back());
      campus.sensors.push_back(campus.sensors.back());
      campus.sensors.back().series = 1;
      campus.sensors.back().name = "alone";
      campus.sensors.back().added_in = campus.version;
    });
    report(claim(1, 0, 4), {0, 9});
  }
};

TEST_F(CompletenessTest, ASealThatTrailsForOneSensorReopensNoRowOfAnother) {
  report(claim(2, 6, 7), {0, 7});
  ASSERT_THAT(ledger.complete_below(), ElementsAre(0, 7));
  Holder gateway = PlainJournal(*this, 1, 1).serve(3, sensor_range(4, 7));
  EXPECT_THAT(ledger.complete_below(), ElementsAre(0, 7));
  ASSERT_TRUE(supplement(gateway, 0, {2, true}));
  ask(gateway, {3, 3});
  reload();
  EXPECT_THAT(ledger.complete_below(), ElementsAre(2, 7));
}

TEST_F(CompletenessTest, NorDoesABindingSenderWhoseOtherSensorsStartEarlier) {
  report(claim(2, 6, 7), {0, 7});
  claim(3, 4, 7, true);
  EXPECT_THAT(ledger.complete_below(), ElementsAre(0, 7));
}

TEST_F(CompletenessTest, ARetiredGatewaysSuccessorReopensNoRowOfAFormerId) {
  supplement(PlainJournal(*this, 1, 1).serve(2, sensor_range(4, 7)), 0, {0, true});
  pass(second);
  edit([](Campus& campus) {
    campus.series.push_back(campus.series.back());
    campus.sensors.push_back(campus.sensors.back());
    campus.sensors.back().series = 2;
    campus.sensors.back().added_in = campus.sensors[6].retired_in = campus.version;
  });
  ASSERT_EQ(ledger.complete_below()[1], 0);
  commit(ledger.retirement_of(sensor_range(4, 7)));
  ASSERT_EQ(ledger.complete_below()[1], 9);
  SensorSet sensors = sensor_range(4, 6);
  sensors.append(7);
  ASSERT_EQ(PlainJournal(*this, 2, 1).serve(3, sensors).grant.state, active);
  EXPECT_EQ(ledger.complete_below()[1], 9);
}

TEST_F(LedgerTest, AMovedSensorWaitsForTheBindingSenderOfItsFormerIdAndStartsAfterIt) {
  const Holder sender = claim(1, 0, 4, true);
  move(0, 1);
  EXPECT_TRUE(report(sender, {0, 7}));
  EXPECT_EQ(claim(2, 6, 7).grant.state, held);
  EXPECT_EQ(claim(3, 6, 7, true).grant.state, held);
  say_goodbye(sender);
  EXPECT_EQ(claim(3, 6, 7, true).grant.runs.at(0).start, 7);
}

TEST_F(LedgerTest, ABindingSenderThatWithdrawsGetsNoLeaseByAnEarlierRequest) {
  const Holder first = claim(1, 0, 4, true);
  Holder standby = claim(2, 0, 4, true);
  say_goodbye(standby);
  say_goodbye(first);
  EXPECT_EQ(ask(standby).state, released);
  EXPECT_FALSE(ledger.leased(0));
}

TEST(StoredFormat, AnotherVersionIsRefusedByName) {
  testing::CollectorRig rig;
  const auto names_the_cause =
      ::testing::ThrowsMessage<MalformedInput>(::testing::HasSubstr("release of Grove"));
  for (const std::uint8_t version : {7, 127}) {
    EXPECT_THAT([&] { rig.collector.apply(1, Bytes{version}); }, names_the_cause);
    EXPECT_THAT([&] { rig.collector.restore(1, Bytes{version}); }, names_the_cause);
  }
}

TEST_F(LedgerTest, ACopyOfAFencedSourcesFirstRequestClaimsNothingUnderAShortRetention) {
  edit([](Campus& campus) { campus.retention = second; });
  Holder first = claim(1, 0, 4);
  const Holder twin = claim(2, 0, 4);
  pass(60 * second);
  first.request.attach.resuming = false;
  EXPECT_EQ(ask(first).state, fenced);
  EXPECT_TRUE(report(twin, {0, 1}));
}

TEST_F(LedgerTest, AnEndedLeaseIsForgottenOnlyUnderARetention) {
  Holder first = claim(1, 0, 4);
  claim(2, 0, 1);
  pass(400 * day);
  EXPECT_EQ(ask(first).state, fenced);
  edit([](Campus& campus) { campus.retention = day; });
  EXPECT_EQ(ask(first).state, forgotten);

  const Holder same_token = claim(1, 4, 6);
  claim(3, 1, 4);
  EXPECT_TRUE(report(same_token, {0, 1}));
}

TEST_F(LedgerTest, RefusesAPartialWithOtherStepsAndAPlanWithOtherNodes) {
  const Holder holder = claim(1, 0, 4);
  EXPECT_FALSE(std::get<bool>(
      commit(testing::uniform_partial(sensor_range(0, 4), {0, 1}, holder.grant.incarnation, 7, 99))));
  EXPECT_FALSE(std::get<bool>(commit(SetPlan{{1, {{1, {no_node, 2}}}, {1, 1}}, {1000}})));
  EXPECT_FALSE(std::get<bool>(commit(SetPlan{{1, {{1, {no_node, 1}}}, {1, 1}}, {1000}})));
  EXPECT_TRUE(std::get<bool>(commit(SetPlan{{1, {{1, {no_node, 0}}}, {1, 1}}, {1000}})));
}

}  // namespace
}  // namespace grove
