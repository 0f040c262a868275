// A ledger whose log was restored, and the gateways that know more than it does.
#include <gmock/gmock.h>

#include "protocol/ledger/ledger.h"
#include "protocol/seats/sensors_digest.h"
#include "support/collector_rig.h"
#include "support/partials.h"

namespace grove {
namespace {

using testing::sensor_range;
using enum LeaseState;
using Aim = Claim::Aim;

constexpr HistoryId restored = 1'800'000'000;

// The backup has the leases 1 and 2 of the two floors, each with rounds up to 5.
struct RestoreTest : ::testing::Test {
  RestoreTest() {
    commit(SetCampus{testing::six_sensors()});
    for (const AttachSource& first : {request(1, upstairs, {}), request(2, downstairs, {})}) {
      const std::uint64_t incarnation = ask(first).incarnation;
      commit(testing::uniform_partial(first.attach.sensors, {0, 5}, incarnation));
    }
  }

  void restore() {
    Bytes checkpoint;
    ByteWriter out(checkpoint);
    ledger.enter_term(first_term_of(restored), now);
    ledger.save(out);
    ByteReader in(checkpoint);
    ledger.load(in);
  }
  Ledger::Outcome commit(const Command& command) {
    Ledger::Outcome outcome = ledger.apply(command, now);
    pass(0);
    return outcome;
  }
  void pass(Micros time) { ledger.finish_entry(true, now += time); }
  Grant ask(const AttachSource& request) { return std::get<Grant>(commit(request)); }
  const Lease& lease(std::uint64_t token) const { return *ledger.leases().find(token); }

  AttachSource request(std::uint64_t token, const SensorSet& sensors, const Claim& claim) const {
    const Campus& campus = *ledger.campus();
    AttachSource made{campus.sensors[sensors.end_id() - 1].segment,
                      {token, false, false, sensors, sensors_digest(campus, sensors)},
                      true};
    made.claim = claim;
    return made;
  }
  AttachSource resume(std::uint64_t token, const Claim& claim, Round skip_to = 0) const {
    AttachSource made = request(token, lease(token).sensors, claim);
    made.attach.resuming = true;
    made.attach.offered = {skip_to, skip_to};
    return made;
  }
  static AttachSource goodbye(AttachSource request) {
    request.attach.goodbye = true;
    request.bequest.note = {1};
    return request;
  }
  // Of a gateway whose lease 9 of these sensors was lost.
  static Claim stranded(const SensorSet& sensors, bool is_sure = true) {
    return {Aim::go_on, 0, is_sure, sensors.end_id(), {{{0, 9, sensors}}}};
  }
  // Its new id is the campus's last.
  void move(SensorId sensor, SensorId neighbour) {
    Campus next = *ledger.campus();
    next.sensors.push_back(next.sensors[sensor]);
    next.sensors.back().segment = next.sensors[neighbour].segment;
    next.sensors.back().added_in = next.sensors[sensor].retired_in = ++next.version;
    commit(SetCampus{std::make_shared<const Campus>(std::move(next))});
  }

  const SensorSet upstairs = sensor_range(0, 4);
  const SensorSet downstairs = sensor_range(4, 6);
  const Claim unaware{.is_sure = true};
  const Claim aware{.history = restored, .is_sure = true};
  Micros now = 1'800'000'000 * second;
  Ledger ledger;
};

TEST_F(RestoreTest, NeitherASkipNorAGoodbyeCountsBeforeItsGatewayHasCompared) {
  restore();
  const Grant grant = ask(goodbye(resume(2, unaware, 40)));
  EXPECT_EQ(grant.state, active);
  EXPECT_EQ(grant.frontier, 5);
  EXPECT_EQ(grant.claim_answer.value_or(ClaimAnswer{}).history, restored);
  EXPECT_EQ(ask(goodbye(resume(2, aware, 40))).state, released);
}

TEST_F(RestoreTest, AClaimReplacesOnlyALeaseFromTheBackupThatItsPedigreeOutlives) {
  const Claim later{Aim::take, 0, true, 0, {{{0, 9, downstairs}}}};
  EXPECT_EQ(ask(request(7, downstairs, later)).state, held) << "nothing was restored";
  restore();
  EXPECT_EQ(ask(request(7, downstairs, {Aim::take, 0, true, 0, {{{0, 1, downstairs}}}})).state, held);
  EXPECT_EQ(ask(request(7, downstairs, {Aim::take, 0, true, 0, {{{0, 9, upstairs}}}})).state, held);
  EXPECT_EQ(ask(request(7, downstairs, later)).state, active);
}

TEST_F(RestoreTest, AnOldLeaseEndsThoughItSharesNoSensorWithTheNewOne) {
  restore();
  move(0, 4);
  const SensorSet moved = sensor_range(6, 7);
  Claim claim = stranded(downstairs);
  claim.pedigree.add({0, 10, moved});
  EXPECT_EQ(ask(request(7, moved, claim)).state, forgotten) << "its old id still has a lease";
  ask(request(8, upstairs, {Aim::tell, 0, true, 0, {{{0, 1, upstairs}}}}));
  EXPECT_EQ(lease(1).state, released);
  EXPECT_EQ(ask(request(7, moved, claim)).state, active);
  EXPECT_EQ(lease(2).state, released);
}

TEST_F(RestoreTest, AGrantSaysWhetherItsSensorsAreAsTheGatewaysHistoryLeftThem) {
  const auto untouched_since = [&](const AttachSource& asked) {
    const Grant grant = ask(asked);
    EXPECT_EQ(grant.state, active);
    return grant.claim_answer.value_or(ClaimAnswer{}).untouched_since;
  };
  for (const std::uint64_t token : {1, 2}) commit(Supplement{lease(token).segment, token, 0, {2, true}});
  restore();
  EXPECT_EQ(untouched_since(request(7, downstairs, stranded(downstairs))), lease(2).incarnation);
  restore();
  EXPECT_EQ(untouched_since(request(7, downstairs, stranded(downstairs))), lease(2).incarnation) << "again";

  // Lease 1 goes on in the new history, and may fill any open cell.
  ask(resume(1, aware));
  ask(request(8, upstairs, stranded(upstairs)));
  ask(goodbye(resume(1, aware)));
  EXPECT_EQ(untouched_since(request(8, upstairs, stranded(upstairs))), 0);
}

TEST_F(RestoreTest, ALostLeaseOfANewIdGetsTheRoundsThatItsFormerIdHadLeftOpen) {
  commit(Supplement{lease(2).segment, 2, 0, {5, true}});
  ask(goodbye(resume(1, unaware)));
  move(4, 0);
  commit(testing::uniform_partial(downstairs, {5, 9}, lease(2).incarnation));
  commit(Supplement{lease(2).segment, 2, 0, {5, true}});
  restore();
  ask(request(8, sensor_range(5, 6),
              {Aim::go_on, 0, true, 6, {{{0, 8, sensor_range(5, 6)}, {0, 2, sensor_range(4, 5)}}}}));
  const Grant grant = ask(request(7, sensor_range(6, 7), stranded(sensor_range(6, 7))));
  ASSERT_EQ(grant.state, active);
  EXPECT_EQ(grant.runs.at(0).start, 9);
  EXPECT_EQ(grant.claim_answer.value_or(ClaimAnswer{}).untouched_since, lease(2).incarnation);
  EXPECT_EQ(lease(7).seal.below, 5);
}

TEST_F(RestoreTest, ALostLeaseGetsTheOpenRoundsOfARestoredOneThatWasRetiredInTheRollCall) {
  commit(Supplement{lease(2).segment, 2, 0, {5, true}});
  commit(testing::uniform_partial(downstairs, {5, 9}, lease(2).incarnation));
  restore();
  commit(Expire{downstairs, true});
  const Grant grant = ask(request(7, downstairs, stranded(downstairs)));
  ASSERT_EQ(grant.state, active);
  EXPECT_EQ(grant.runs.at(0).start, 9);
  EXPECT_EQ(lease(7).seal.below, 5);
  const LoggedLease logged =
      grant.claim_answer.value_or(ClaimAnswer{}).remarked().logged.value_or(LoggedLease{});
  EXPECT_EQ(logged.incarnation, lease(2).incarnation);
  EXPECT_TRUE(logged.sensors.empty()) << "the leader may have confirmed their repeats";
}

TEST_F(RestoreTest, AGatewayOfAHistoryThatTheBackupIsNoPartOfKnowsNoCells) {
  commit(Supplement{lease(2).segment, 2, 0, {2, true}});
  restore();
  Claim claim = stranded(downstairs);
  claim.history = restored - 1;
  const Grant grant = ask(request(7, downstairs, claim));
  EXPECT_EQ(grant.state, active);
  EXPECT_EQ(grant.claim_answer.value_or(ClaimAnswer{}).untouched_since, 0);
}

TEST_F(RestoreTest, ThatANewIdWasFreeDoesNotEndTheLeaseOfItsFormerId) {
  move(4, 5);
  const SensorSet moved = sensor_range(6, 7);
  const Grant free = ask(request(7, moved, {Aim::ask}));
  ASSERT_EQ(free.state, forgotten);
  restore();
  const FormerLease heard{0, free.claim_answer.value_or(ClaimAnswer{}).last_incarnation, moved};
  ask(request(7, moved, {Aim::ask, 0, true, 0, {{heard}}}));
  EXPECT_EQ(ask(resume(2, aware)).state, active);
}

TEST_F(RestoreTest, NorDoesThatItWasFreeInALaterHistory) {
  restore();
  move(4, 5);
  pass(RollCall::duration);
  const SensorSet moved = sensor_range(6, 7);
  const ClaimAnswer free = ask(request(7, moved, {Aim::ask})).claim_answer.value_or(ClaimAnswer{});
  const Claim standby{Aim::take, restored, false, 0, {{{free.history, free.last_incarnation, moved}}}};
  EXPECT_EQ(ask(request(7, moved, standby)).state, forgotten);
  EXPECT_EQ(ask(resume(2, aware)).state, active);
}

TEST_F(RestoreTest, NorDoesItEndALeaseThatIsLeftToAnHeir) {
  AttachSource leaving = goodbye(resume(2, unaware));
  leaving.bequest.heir = 12;
  ask(leaving);
  move(4, 5);
  const SensorSet moved = sensor_range(6, 7);
  const ClaimAnswer free = ask(request(7, moved, {Aim::ask})).claim_answer.value_or(ClaimAnswer{});
  restore();
  ask(request(7, moved, {Aim::ask, 0, true, 0, {{{free.history, free.last_incarnation, moved}}}}));
  pass(RollCall::duration);
  EXPECT_EQ(ask(request(12, downstairs, {Aim::go_on, 0, true})).inheritance, Bytes{1});
}

TEST_F(RestoreTest, ABequestFromTheBackupOutlastsItsStandbyUntilTheRollCallEnds) {
  ask(request(8, downstairs, {Aim::ask}));
  ask(goodbye(resume(2, {})));
  restore();
  ask(goodbye(request(8, downstairs, {Aim::ask})));
  EXPECT_EQ(lease(2).state, active);
  pass(RollCall::duration);
  EXPECT_EQ(lease(2).state, released);
}

TEST_F(RestoreTest, ABequestWaitsForItsStandbyThoughItsGatewayTellsOfItAgain) {
  ask(request(8, downstairs, {Aim::ask}));
  ask(goodbye(resume(2, {})));
  restore();
  ask(request(7, downstairs, {Aim::tell, 0, true, 0, {{{0, lease(2).incarnation, downstairs}}}}));
  pass(RollCall::head_start);
  ask(request(8, downstairs, {Aim::ask}));
  pass(RollCall::duration);
  EXPECT_EQ(lease(2).state, active);
  EXPECT_EQ(ask(request(8, downstairs, {})).state, active);
  EXPECT_EQ(lease(8).inheritance, Bytes{1});
}

TEST_F(RestoreTest, ALeaseThatHasBeenEndedAgainSkipsNoRound) {
  restore();
  ask(request(7, downstairs, {Aim::ask, 0, true, 0, {{{0, 9, downstairs}}}}));
  ASSERT_TRUE(lease(2).is_outlived);
  EXPECT_EQ(ask(resume(2, aware, 40)).state, released);
  EXPECT_EQ(ask(request(7, downstairs, aware)).runs.at(0).start, 5);
}

TEST_F(RestoreTest, OfTwoGatewaysThatWereAwayTheLaterHolderGoesFirst) {
  restore();
  const AttachSource successor = request(7, downstairs, stranded(downstairs, false));
  ASSERT_EQ(ask(successor).state, held);
  restore();  // Through a checkpoint.
  pass(RollCall::head_start);
  const Claim retired{Aim::go_on, 0, false, downstairs.end_id(), {{{0, 8, downstairs}}}};
  EXPECT_EQ(ask(request(8, downstairs, retired)).state, held);
  EXPECT_EQ(ask(successor).state, active);
}

TEST_F(RestoreTest, AGatewayThatWasAwayWaitsForTheOneThatWasServing) {
  restore();
  EXPECT_EQ(ask(resume(2, {})).state, held);
  EXPECT_EQ(ask(request(8, downstairs, stranded(downstairs, false))).state, held);
  EXPECT_EQ(ask(request(7, downstairs, stranded(downstairs))).state, active);
  EXPECT_EQ(ask(resume(2, {})).state, released);
}

TEST_F(RestoreTest, WhoeverHasReadingsGoesBeforeAStandbyAndTheRestFollowAfterTheRollCall) {
  restore();
  pass(RollCall::head_start);
  EXPECT_EQ(ask(request(8, downstairs, {Aim::take, 0, false, 0, {{{0, 2, downstairs}}}})).state, held);
  EXPECT_EQ(ask(request(7, downstairs, stranded(downstairs, false))).state, active);
  EXPECT_EQ(ask(resume(1, {})).state, held);
  pass(RollCall::duration - RollCall::head_start);
  EXPECT_EQ(ask(resume(1, {})).state, active);
}

TEST_F(RestoreTest, WhoeverHasReadingsOfAMovedSensorGoesBeforeAStandbyToo) {
  move(0, 4);
  ask(goodbye(resume(2, unaware)));
  restore();
  pass(RollCall::head_start);
  const AttachSource lost = request(7, sensor_range(6, 7), stranded(sensor_range(6, 7), false));
  ASSERT_EQ(ask(lost).state, forgotten) << "its old id still has a lease";
  ask(request(8, upstairs, {Aim::tell, 0, false, 0, {{{0, 1, upstairs}}}}));
  EXPECT_EQ(ask(lost).state, active);
}

TEST_F(RestoreTest, AGatewayThatMissesTheRollCallIsHandedTheLeaseAndDoesNotTakeIt) {
  restore();
  ask(resume(2, aware));
  const AttachSource late = request(7, downstairs, stranded(downstairs));
  EXPECT_EQ(ask(late).state, forgotten);
  EXPECT_TRUE(lease(2).binds() && lease(2).succession.is_recalled());
  ask(goodbye(resume(2, aware)));
  EXPECT_EQ(ask(request(8, downstairs, aware)).state, held);
  EXPECT_EQ(ask(late).inheritance, Bytes{1});
}

TEST_F(RestoreTest, NoGatewayFindsItsLeaseInTheStatusBeforeItHasTakenThatUp) {
  restore();
  EXPECT_EQ(lease(1).public_number(ledger.roll_call()), 0);
  ask(resume(1, aware));
  EXPECT_EQ(lease(1).public_number(ledger.roll_call()), lease(1).incarnation);
  AttachSource successor = request(7, downstairs, stranded(downstairs));
  ++successor.attach.sensors_digest;
  ASSERT_EQ(ask(successor).state, not_allowed);
  EXPECT_EQ(lease(2).public_number(ledger.roll_call()), 0);
}

TEST_F(RestoreTest, AnHeirHearsWhetherItsPredecessorStillStands) {
  move(0, 4);
  AttachSource leaving = goodbye(resume(2, unaware));
  leaving.bequest.heir = 7;
  ask(leaving);
  const AttachSource heir = request(7, sensor_range(4, 7), {Aim::go_on});
  EXPECT_TRUE(ask(heir).claim_answer.value_or(ClaimAnswer{}).is_heir);
  commit(Expire{downstairs, true});
  const Grant grant = ask(heir);
  EXPECT_EQ(grant.state, forgotten);
  EXPECT_FALSE(grant.claim_answer.value_or(ClaimAnswer{.is_heir = true}).is_heir);
}

TEST_F(RestoreTest, ASilentHeirIsAwaitedUntilItComesOrWithdraws) {
  for (const std::uint64_t token : {1, 2}) {
    const SensorSet sensors = lease(token).sensors;
    AttachSource leaving = goodbye(resume(token, unaware));
    leaving.bequest.heir = token + 10;
    ask(leaving);
    pass(2 * Succession::standby_memory);
    const AttachSource standby = request(token + 20, sensors, {});
    ASSERT_EQ(ask(standby).state, held);
    ask(goodbye(standby));
    EXPECT_EQ(lease(token).state, active) << "it keeps the rounds open for its heir";
  }
  EXPECT_EQ(ask(request(11, upstairs, {Aim::go_on})).inheritance, Bytes{1});
  ask(goodbye(request(12, downstairs, {Aim::go_on})));
  EXPECT_EQ(lease(2).state, released);
}

TEST_F(RestoreTest, NoTimeLetsABindingSenderPassAGatewaysHeir) {
  AttachSource leaving = goodbye(resume(1, unaware));
  leaving.bequest.heir = 11;
  ask(leaving);
  pass(2 * Succession::heir_priority);
  AttachSource sender = request(21, upstairs, {});
  sender.claim.reset();
  EXPECT_EQ(ask(sender).state, held);
  EXPECT_EQ(ask(request(11, upstairs, {Aim::go_on})).inheritance, Bytes{1});
}

TEST_F(RestoreTest, ALeadersLaterCampusHoldsTheRoundsUntilOneEdit) {
  EXPECT_FALSE(std::get<bool>(commit(AwaitEdit{9})));
  restore();
  commit(AwaitEdit{9});
  pass(10 * RollCall::duration);
  EXPECT_TRUE(ledger.roll_call().holds_rounds());
  move(0, 4);
  EXPECT_FALSE(std::get<bool>(commit(AwaitEdit{9})));
  pass(RollCall::duration);
  EXPECT_FALSE(ledger.roll_call().holds_rounds());
}

TEST_F(RestoreTest, ARetirementEndsNoWaitForAnEdit) {
  restore();
  commit(AwaitEdit{9});
  commit(Expire{downstairs, true});
  pass(10 * RollCall::duration);
  EXPECT_TRUE(ledger.roll_call().holds_rounds());
  move(0, 4);
  pass(RollCall::duration);
  EXPECT_FALSE(ledger.roll_call().holds_rounds());
}

TEST_F(RestoreTest, AGatewayHearsWhereTheBackupEndsWhateverOthersHaveSentSince) {
  restore();
  ask(resume(1, aware));
  commit(testing::uniform_partial(upstairs, {5, 50}, lease(1).incarnation));
  EXPECT_EQ(ask(resume(2, unaware)).claim_answer.value_or(ClaimAnswer{}).readings_end, 5);
}

TEST_F(RestoreTest, AFormerHolderEndsItsOwnLeaseUnlessItHasSeenASuccessor) {
  restore();
  pass(RollCall::duration);
  Claim claim{Aim::ask, 0, false, 0, {{{0, 2, downstairs}}, true}};
  EXPECT_EQ(ask(request(7, downstairs, claim)).state, held);
  claim.pedigree.has_successor = false;
  EXPECT_EQ(ask(request(7, downstairs, claim)).state, forgotten);
}

TEST_F(RestoreTest, SwappedSensorsWaitForEachOthersLeasesOnlyUntilBothGatewaysHaveAsked) {
  restore();
  move(0, 4);
  move(4, 1);
  const auto ask_for = [&](std::uint64_t token, SensorId sensor, const SensorSet& before) {
    Claim claim = stranded(before);
    claim.pedigree.add({0, 10, sensor_range(sensor, sensor + 1)});
    return ask(request(token, sensor_range(sensor, sensor + 1), claim)).state;
  };
  EXPECT_EQ(ask_for(12, 6, downstairs), forgotten);
  EXPECT_EQ(ask_for(11, 7, upstairs), active);
  EXPECT_EQ(ask_for(12, 6, downstairs), active);
}

TEST_F(RestoreTest, RoundsWaitForAnEditThatAGatewayHasAndItsSensorsStartAtTheBackup) {
  restore();
  ask(resume(1, aware, 50));
  ask(resume(2, {.history = restored, .is_sure = true, .ids_end = 7}, 50));
  commit(testing::uniform_partial(upstairs, {50, 51}, lease(1).incarnation));
  pass(10 * RollCall::duration);
  EXPECT_EQ(ledger.final_below(), 5);
  EXPECT_THAT(ledger.complete_below(), ::testing::Each(5));
  move(0, 4);
  EXPECT_EQ(ledger.frontier(6), 5);
  EXPECT_FALSE(ledger.has_overdue_finality(now + RollCall::duration - 1));
  EXPECT_TRUE(ledger.has_overdue_finality(now + RollCall::duration));
  pass(RollCall::duration);
  EXPECT_EQ(ledger.final_below(), 50);
}

TEST_F(RestoreTest, AGoodbyeDoesNotWaitForAStandbyThatOnlyTheBackupKnows) {
  ask(request(7, downstairs, {Aim::ask}));
  now -= second;  // The next leader's clock is behind.
  restore();
  ask(goodbye(resume(2, aware)));
  EXPECT_TRUE(lease(2).binds());
  pass(RollCall::duration);
  EXPECT_EQ(lease(2).state, released);
}

TEST(Restore, RoundsWithoutGatewaysDoNotWait) {
  Ledger ledger;
  ledger.apply(SetCampus{testing::six_sensors()}, second);
  ledger.enter_term(first_term_of(restored), second);
  EXPECT_FALSE(ledger.roll_call().holds_rounds());
}

}  // namespace
}  // namespace grove
