#include "protocol/ledger/ledger.h"

#include <gmock/gmock.h>

#include "protocol/seats/sensors_digest.h"
#include "support/collector_rig.h"
#include "support/partials.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using testing::sensor_range;
using enum LeaseState;

constexpr Micros day = second * 24 * 3600;

// A source, as the ledger sees it.
struct Holder {
  AttachSource request;
  Grant grant;
};

struct LedgerTest : ::testing::Test {
  LedgerTest() { commit(SetCampus{testing::six_sensors()}); }
  Ledger::Outcome commit(const Command& command) {
    Ledger::Outcome outcome = ledger.apply(command, now);
    ledger.finish_entry(true, now);
    return outcome;
  }
  const Grant& ask(Holder& holder, RoundRange offered = {}) {
    holder.request.attach.offered = offered;
    holder.grant = std::get<Grant>(commit(holder.request));
    holder.request.attach.resuming |= !holder.grant.runs.empty();
    return holder.grant;
  }
  Holder claim(std::uint64_t token, SensorId first, SensorId end, bool binding = false) {
    const SensorSet sensors = sensor_range(first, end);
    const Campus& campus = *ledger.campus();
    Holder holder{{campus.sensors[first].segment,
                   {token, false, false, sensors, sensors_digest(campus, sensors)},
                   binding}};
    ask(holder);
    return holder;
  }
  LeaseState ask_as_gateway(std::uint64_t token, const Claim& terms) {
    const SensorSet sensors = sensor_range(4, 6);
    const Campus& campus = *ledger.campus();
    Holder holder{
        {campus.sensors[4].segment, {token, false, false, sensors, sensors_digest(campus, sensors)}, true}};
    holder.request.claim = terms;
    return ask(holder).state;
  }
  bool report(const Holder& holder, RoundRange rounds) {
    return std::get<bool>(
        commit(testing::uniform_partial(holder.request.attach.sensors, rounds, holder.grant.incarnation)));
  }
  bool supplement(const Holder& holder, std::uint64_t first, Seal seal, std::vector<Partial> partials = {}) {
    return std::get<bool>(commit(
        Supplement{holder.request.segment, holder.request.attach.token, first, seal, std::move(partials)}));
  }
  template <class Change>
  void edit(Change change) {
    Campus next = *ledger.campus();
    ++next.version;
    change(next);
    commit(SetCampus{std::make_shared<const Campus>(std::move(next))});
  }
  void pass(Micros time) { ledger.finish_entry(true, now += time); }

  Micros now = 1'800'000'000 * second;
  Ledger ledger;
};

TEST_F(LedgerTest, AQuestionIsGrantedNothingAndAnHeirKeepsItsRight) {
  EXPECT_EQ(ask_as_gateway(7, {Claim::Aim::ask}), forgotten);
  Holder first = claim(2, 4, 6, true);
  EXPECT_EQ(ask_as_gateway(7, {Claim::Aim::ask}), held);
  first.request.attach.goodbye = true;
  first.request.bequest = {3, {1}};
  ask(first);
  pass(300 * second);
  EXPECT_EQ(ask_as_gateway(7, {}), held);
  EXPECT_EQ(ask_as_gateway(3, {}), active);
  EXPECT_TRUE(std::as_const(ledger).leases().find(3)->succession.is_awaited()) << "the standby still waits";
}

TEST_F(LedgerTest, AGoodbyeDoesNotWaitForAStandbyThatHasBeenGrantedOtherSensors) {
  Holder rival = claim(2, 4, 5, true);
  Holder standby = claim(7, 4, 5, true);
  standby.request.attach.goodbye = true;
  standby.request.bequest.heir = 8;
  ask(standby);
  const SensorSet sensors = sensor_range(5, 6);
  Holder next{{1, {8, false, false, sensors, sensors_digest(*ledger.campus(), sensors)}, true}};
  next.request.claim.emplace();
  ASSERT_EQ(ask(next).state, active);
  rival.request.attach.goodbye = true;
  rival.request.bequest.note = {1};
  ask(rival);
  EXPECT_FALSE(ledger.leased(4));
}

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
  Holder gateway = claim(2, 4, 6, true);
  commit(Expire{sensor_range(4, 6)});
  EXPECT_EQ(claim(3, 5, 6).grant.state, held);
  EXPECT_EQ(claim(4, 4, 6, true).grant.state, held);
  edit([](Campus& next) { next.sensors[5].retired_in = next.version; });
  EXPECT_EQ(ledger.final_below(), 0);
  EXPECT_TRUE(report(gateway, {0, 2}));

  commit(Expire{sensor_range(4, 5), true});
  EXPECT_EQ(ask(gateway).state, retired);
  EXPECT_EQ(gateway.grant.frontier, 2);
  EXPECT_EQ(ledger.final_below(), 9);
  EXPECT_EQ(claim(4, 4, 5, true).grant.state, active);
}

TEST_F(LedgerTest, FinalityFollowsATrailingSealAndEachSupplementCountsOnce) {
  report(claim(1, 0, 4), {0, 9});
  const Holder gateway = claim(2, 4, 6, true);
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
  Holder leap(std::uint64_t token, SensorId sensor, Round round, bool binding = false) {
    Holder holder = claim(token, sensor, sensor + 1, binding);
    ask(holder, {round, round + 1});
    EXPECT_TRUE(report(holder, {round, round + 1}));
    return holder;
  }
  void reload() {
    Bytes bytes;
    ByteWriter out(bytes);
    ledger.save(out);
    ByteReader in(bytes);
    ledger.load(in);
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
  commit(Expire{sensor_range(4, 6), true});
  reload();
  const Holder gateway = claim(4, 4, 6, true);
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
  Holder gateway = claim(2, 4, 5, true);
  supplement(gateway, 0, {0, true});
  ask(gateway, {far + 9, far + 9});
  EXPECT_TRUE(
      supplement(gateway, 0, {0, true}, {testing::uniform_partial(sensor_range(4, 5), {far, far + 1})}));
  commit(Expire{sensor_range(4, 5), true});
  EXPECT_THAT(claim(3, 4, 5).grant.runs, ElementsAre(is_run(9, far_round)));
}

TEST_F(StraysTest, AnHeirBringsBackNoSensorThatItsGatewayHasBeenServing) {
  Holder gateway = leap(2, 4, far, true);
  gateway.request.attach.goodbye = true;
  gateway.request.bequest = {3, {1}};
  ask(gateway);
  EXPECT_THAT(claim(3, 4, 5, true).grant.runs, ElementsAre(is_run(far + 1)));
}

TEST_F(StraysTest, AnOlderSourceStartsAfterEveryCellThatMayBeTaken) {
  leap(2, 4, far);
  Holder skipper = claim(3, 5, 6);
  ask(skipper, {far / 2, far / 2});
  const SensorSet sensors = sensor_range(4, 6);
  Holder older{{1, {4, false, false, sensors, sensors_digest(*ledger.campus(), sensors)}, false, {}, false}};
  EXPECT_THAT(ask(older).runs, ElementsAre(is_run(far + 1), is_run(9)));
}

TEST_F(StraysTest, OlderEntriesKeepTheirRulesAndTheirReadingsAreDoubtedUntilTheyAreFound) {
  ledger.begin_entry(2);
  leap(2, 4, far);
  leap(3, 5, far);
  EXPECT_THAT(claim(4, 4, 5).grant.runs, ElementsAre(is_run(far + 1)));
  reload();
  ledger.begin_entry(3);
  EXPECT_THAT(claim(5, 4, 5).grant.runs, ElementsAre(is_run(9, RoundSet({9, far + 1}))));
  commit(FoundStrays{far_round});
  EXPECT_THAT(claim(6, 5, 6).grant.runs, ElementsAre(is_run(9, far_round)));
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

TEST_F(LedgerTest, AnAddedSensorLeavesCompleteRoundsCompleteThoughItsLeaseInheritsASeal) {
  report(claim(1, 0, 4), {0, 9});
  Holder gateway = claim(2, 4, 6, true);
  supplement(gateway, 0, {0, true});
  report(gateway, {0, 9});
  edit([](Campus& campus) {
    campus.series.push_back(campus.series.back());
    campus.sensors.push_back(campus.sensors.back());
    campus.sensors.back().series = 1;
    campus.sensors.back().added_in = campus.version;
  });
  ASSERT_THAT(ledger.complete_below(), ElementsAre(0, 9));
  gateway.request.attach.goodbye = true;
  gateway.request.bequest = {3, {1}};
  ask(gateway);
  ASSERT_EQ(claim(3, 4, 7, true).grant.state, active);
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
  void restart() {
    Bytes bytes;
    ByteWriter out(bytes);
    ledger.save(out);
    ByteReader in(bytes);
    ledger.load(in);
  }
};

TEST_F(CompletenessTest, ASealThatTrailsForOneSensorReopensNoRowOfAnother) {
  report(claim(2, 6, 7), {0, 7});
  ASSERT_THAT(ledger.complete_below(), ElementsAre(0, 7));
  Holder gateway = claim(3, 4, 7, true);
  EXPECT_THAT(ledger.complete_below(), ElementsAre(0, 7));
  ASSERT_TRUE(supplement(gateway, 0, {2, true}));
  ask(gateway, {3, 3});
  restart();
  EXPECT_THAT(ledger.complete_below(), ElementsAre(2, 7));
}

TEST_F(CompletenessTest, ARetiredGatewaysSuccessorReopensNoRowOfAFormerId) {
  supplement(claim(2, 4, 7, true), 0, {0, true});
  pass(second);
  edit([](Campus& campus) {
    campus.series.push_back(campus.series.back());
    campus.sensors.push_back(campus.sensors.back());
    campus.sensors.back().series = 2;
    campus.sensors.back().added_in = campus.sensors[6].retired_in = campus.version;
  });
  ASSERT_EQ(ledger.complete_below()[1], 0);
  commit(Expire{sensor_range(4, 7), true});
  ASSERT_EQ(ledger.complete_below()[1], 9);
  SensorSet sensors = sensor_range(4, 6);
  sensors.append(7);
  Holder successor{{1, {3, false, false, sensors, sensors_digest(*ledger.campus(), sensors)}, true}};
  ASSERT_EQ(ask(successor).state, active);
  EXPECT_EQ(ledger.complete_below()[1], 9);
}

TEST_F(CompletenessTest, AnHeirMayStillComeForASensorThatWasRemovedBeforeItHadALease) {
  supplement(claim(2, 4, 6, true), 0, {0, true});
  edit([](Campus& campus) { campus.sensors[6].retired_in = campus.version; });
  const Round before = ledger.complete_below()[1];
  const SensorSet sensors = sensor_range(6, 7);
  Holder heir{{1, {3, false, false, sensors, sensors_digest(*ledger.campus(), sensors)}, true}};
  heir.request.claim = {Claim::Aim::go_on};
  const Grant grant = ask(heir);
  ASSERT_EQ(grant.state, active);
  EXPECT_LE(before, grant.runs.at(0).start);
}

// Gateways share the sensors 4 and 5 of one segment, and all have sent 9 rounds.
struct SharedSegmentTest : LedgerTest {
  SharedSegmentTest() { report(claim(1, 0, 4), {0, 9}); }
  Holder take(std::uint64_t token, const SensorSet& sensors, Claim::Aim aim = Claim{}.aim) {
    const Campus& campus = *ledger.campus();
    Holder holder{{campus.sensors[sensors.end_id() - 1].segment,
                   {token, false, false, sensors, sensors_digest(campus, sensors)},
                   true}};
    holder.request.claim = Claim{aim};
    ask(holder);
    return holder;
  }
  Holder serve(std::uint64_t token, const SensorSet& sensors, Round sealed_below, Round end = 9) {
    Holder holder = take(token, sensors);
    supplement(holder, 0, {sealed_below, true});
    report(holder, {0, end});
    return holder;
  }
  // Its note is its token.
  void hand_over(Holder holder, std::uint64_t heir = 0) {
    holder.request.attach.goodbye = true;
    holder.request.bequest = {heir, {static_cast<std::uint8_t>(holder.request.attach.token)}};
    ask(holder);
  }
  const Lease& lease(std::uint64_t token) const { return *ledger.leases().find(token); }
};

TEST_F(SharedSegmentTest, AMergedLeaseKeepsTheOpenRoundsOfEachPredecessorAndAnHeirItsOwnNote) {
  const Ledger before = ledger;
  for (const std::uint64_t heir : {0, 9}) {
    for (const std::uint8_t behind : {2, 4}) {
      ledger = before;
      const Holder slow = serve(behind, sensor_range(4, 5), 2);
      const Holder fast = serve(3, sensor_range(5, 6), 8);
      take(7, sensor_range(4, 6));
      hand_over(fast);
      hand_over(slow, heir);
      ASSERT_EQ(take(9, sensor_range(4, 6)).grant.state, active);
      EXPECT_EQ(lease(9).seal.below, 2);
      EXPECT_EQ(ledger.final_below(), 2);
      EXPECT_TRUE(heir == 0 || lease(9).inheritance == Bytes{behind});
    }
  }
}

TEST_F(SharedSegmentTest, TheSecondTakerOfASplitLeaseGetsItsOpenRoundsUnlessItStaysAway) {
  const Holder whole = serve(2, sensor_range(4, 6), 2);
  take(3, sensor_range(4, 5));
  hand_over(whole);
  ASSERT_TRUE(supplement(take(3, sensor_range(4, 5)), 0, {8, true}));
  Bytes checkpoint;
  ByteWriter out(checkpoint);
  ledger.save(out);
  ByteReader in(checkpoint);
  ledger.load(in);
  pass(5 * second);
  EXPECT_EQ(ledger.final_below(), 2);
  const Ledger waiting = ledger;
  take(4, sensor_range(5, 6));
  pass(60 * second);
  EXPECT_EQ(lease(4).seal.below, 2);
  EXPECT_EQ(ledger.final_below(), 2);
  ledger = waiting;
  pass(0);
  EXPECT_EQ(ledger.final_below(), 8);
}

TEST_F(SharedSegmentTest, AStandbyGetsTheOpenRoundsThoughAnEditRenumbersAllItsSensors) {
  const Ledger before = ledger;
  for (const bool is_edited_first : {true, false}) {
    ledger = before;
    const Holder gateway = serve(2, sensor_range(4, 6), 2);
    take(3, sensor_range(4, 6), Claim::Aim::ask);
    if (!is_edited_first) hand_over(gateway);
    edit([](Campus& campus) {
      for (const SensorId id : {4, 5}) {
        campus.sensors.push_back(campus.sensors[id]);
        campus.sensors.back().added_in = campus.sensors[id].retired_in = campus.version;
      }
    });
    if (is_edited_first) hand_over(gateway);
    Bytes checkpoint;
    ByteWriter out(checkpoint);
    ledger.save(out);
    ByteReader in(checkpoint);
    if (is_edited_first) ledger.load(in);
    pass(5 * second);
    EXPECT_EQ(ledger.final_below(), 2);
    const Ledger waiting = ledger;
    ASSERT_EQ(take(4, sensor_range(6, 8)).grant.state, active);
    pass(60 * second);
    EXPECT_EQ(lease(4).seal.below, 2);
    ledger = waiting;
    pass(0);
    EXPECT_EQ(ledger.final_below(), 9) << "no standby has come";
  }
}

TEST_F(SharedSegmentTest, AnHeirThatTakesUpARetiredIdLeavesCompleteRowsComplete) {
  const Holder gateway = serve(2, sensor_range(4, 6), 2, 2);
  edit([](Campus& campus) {
    campus.series.push_back(campus.series.back());
    campus.sensors.push_back(campus.sensors.back());
    campus.sensors.back().series = 1;
    campus.sensors.back().name = "brief";
    campus.sensors.back().added_in = campus.version;
  });
  edit([](Campus& campus) { campus.sensors[6].retired_in = campus.version; });
  pass(60 * second);
  Holder plain = claim(8, 0, 4);
  report(plain, {9, 12});
  hand_over(gateway, 3);
  ASSERT_EQ(ledger.complete_below()[1], 12);
  const Holder heir = take(3, sensor_range(4, 7), Claim::Aim::go_on);
  EXPECT_EQ(heir.grant.runs.back().start, 12);
  EXPECT_EQ(ledger.complete_below()[1], 12);
}

TEST_F(SharedSegmentTest, AMovedSensorsEarlyRowsDoNotDelayASensorThatIsAddedLater) {
  const auto add = [&](const std::string& name) {
    edit([&](Campus& campus) {
      campus.sensors.push_back(campus.sensors[5]);
      campus.sensors.back().name = name;
      campus.sensors.back().retired_in = 0;
      campus.sensors.back().added_in = campus.version;
      if (name == campus.sensors[5].name) campus.sensors[5].retired_in = campus.version;
    });
  };
  const Holder gateway = serve(2, sensor_range(4, 6), 9, 15);
  add(ledger.campus()->sensors[5].name);
  hand_over(gateway, 3);
  ASSERT_EQ(take(3, sensor_range(4, 5), Claim::Aim::go_on).grant.state, active);
  ASSERT_EQ(take(4, sensor_range(6, 7)).grant.state, active);
  add("later");
  EXPECT_EQ(ledger.effective_round(ledger.campus()->version), 9);
}

// Leases 1 and 2 have the two floors, and have said goodbye to their heirs 11 and 12.
struct LedgerMoveTest : LedgerTest {
  LedgerMoveTest() {
    for (Holder holder : {claim(1, 0, 4, true), claim(2, 4, 6, true)}) {
      holder.request.attach.goodbye = true;
      holder.request.bequest = {holder.request.attach.token + 10, {1}};
      ask(holder);
    }
  }
  void move(SensorId sensor, SensorId neighbour) {
    edit([&](Campus& campus) {
      campus.sensors.push_back(campus.sensors[sensor]);
      campus.sensors.back().segment = campus.sensors[neighbour].segment;
      campus.sensors.back().added_in = campus.sensors[sensor].retired_in = campus.version;
    });
  }
  Grant ask_for(std::uint64_t token, SensorId sensor) {
    const SensorSet sensors = sensor_range(sensor, sensor + 1);
    const Campus& campus = *ledger.campus();
    Holder holder{{campus.sensors[sensor].segment,
                   {token, false, false, sensors, sensors_digest(campus, sensors)},
                   true}};
    holder.request.claim = {Claim::Aim::go_on};
    return ask(holder);
  }
};

TEST_F(LedgerMoveTest, AMovedSensorWaitsForTheHeirOfItsOldLeaseUntilThatHasAskedWithoutIt) {
  move(0, 4);
  EXPECT_EQ(ask_for(12, 6).state, forgotten);
  move(4, 1);
  EXPECT_EQ(ask_for(12, 6).state, forgotten);
  EXPECT_EQ(ask_for(11, 7).state, active) << "heir 12 takes no more readings of sensor 4";
  EXPECT_EQ(ask_for(12, 6).state, active);
}

TEST_F(LedgerMoveTest, AMovedSensorWaitsForAnHeirThatAsksForItsOldId) {
  move(0, 4);
  move(4, 1);
  SensorSet both = sensor_range(0, 1);
  both.append(7);
  Holder heir{{0, {11, false, false, both, sensors_digest(*ledger.campus(), both)}, true}};
  heir.request.claim = {Claim::Aim::go_on};
  ASSERT_EQ(ask(heir).state, forgotten);
  EXPECT_EQ(ask_for(12, 6).state, forgotten);
  EXPECT_EQ(ask(heir).state, active);
  EXPECT_EQ(ask_for(12, 6).state, forgotten);
}

TEST_F(LedgerMoveTest, AnHeirGetsNoRoundOfASensorThatHasMovedOnBeforeItsGrant) {
  move(4, 0);
  move(6, 5);
  ASSERT_EQ(ask_for(12, 7).state, active);
  EXPECT_EQ(ask_for(11, 6).runs.at(0).taken, RoundSet({0, no_round}));
}

TEST_F(LedgerMoveTest, AnHeirKeepsTheRoundsOfAMovedSensorThatHasNotStarted) {
  move(0, 4);
  EXPECT_TRUE(ask_for(11, 0).runs.at(0).taken.empty());
}

TEST_F(LedgerMoveTest, AnIdThatHasHadALeaseGetsNoNoteOfItsFormerId) {
  const auto notes_in = [](const Grant& grant) {
    std::vector<Bytes> notes;
    const ClaimAnswer answer = grant.claim_answer.value_or(ClaimAnswer{});
    for (const Legacy& legacy : answer.remarks.value_or(ClaimRemarks{}).legacies)
      notes.push_back(legacy.note.empty() ? grant.inheritance.value_or(Bytes{}) : legacy.note);
    return notes;
  };
  move(0, 4);
  ASSERT_EQ(ask_for(11, 1).state, active);
  const Ledger before = ledger;
  EXPECT_THAT(notes_in(ask_for(12, 6)), ElementsAre(Bytes{1}));

  // A lease without a claim takes no note, so the former id's is still there for the one after it.
  ledger = before;
  Holder first = claim(12, 6, 7, true);
  ASSERT_EQ(first.grant.state, active);
  first.request.attach.goodbye = true;
  first.request.bequest = {13, {2}};
  ask(first);
  ASSERT_TRUE(std::as_const(ledger).leases().find(1)->left.sensors.contains(0));
  EXPECT_THAT(notes_in(ask_for(13, 6)), ElementsAre(Bytes{2}));
}

TEST_F(LedgerTest, AnEditOfFormat1AwaitsItsSensorsAtOnce) {
  ledger.begin_entry(1);
  edit([](Campus& campus) { campus.sensors.push_back(campus.sensors.back()); });
  EXPECT_TRUE(ledger.expected(6));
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

TEST_F(LedgerTest, AGatewayHearsWhereTheRepeatsOfEarlierFormatsEnd) {
  ledger.begin_entry(4);
  Holder gateway = claim(1, 4, 6, true);
  ASSERT_TRUE(report(gateway, {0, 3}));
  ledger.begin_entry(5);
  ASSERT_TRUE(report(gateway, {3, 5}));
  gateway.request.claim.emplace();
  EXPECT_EQ(ask(gateway).claim_answer.value_or(ClaimAnswer{}).remarked().unnamed_repeats_end, 3);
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
