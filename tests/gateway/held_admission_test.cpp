#include <gmock/gmock.h>

#include "campus/two_floors.h"
#include "gateway/admission/admission.h"

namespace grove::gateway {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr RoundClock calendar{1'800'000'000 * second, second};

// The sensor t.0, whose hold comes and goes.
class HeldAdmissionTest : public ::testing::Test {
 protected:
  Instant now() const { return {now_s * second, calendar.origin_unix + now_s * second}; }

  void set_hold(Micros hold) {
    Campus edited = *campus;
    edited.sensors[0].hold = hold;
    campus = std::make_shared<const Campus>(std::move(edited));
    admission.serve(campus, sensors, now());
  }

  void grant() {
    admission.spool.set_collector({1, calendar});
    for (const SegmentId segment : {0, 1}) {
      LeaseTerms terms{segment, {.token = 1 + segment}};
      for (const SensorId id : campus->segments[segment].sensors)
        terms.lease.seats.append(id, {{0, no_round}});
      admission.spool.set_terms(terms);
    }
  }

  SpooledLease& lease() const { return *admission.spool.find(1); }

  // What the sender hears of a refusal, or "".
  std::string offer(Micros time_s, std::string_view value, std::string_view sensor = "t.0") {
    const SensorTable table(*campus, sensors);
    Batch batch(table, now().unix_time + 1);
    batch.add({sensor, "value", value, calendar.origin_unix + time_s * second});
    return admission.admit(batch, now()).first;
  }

  // The same over HTTP.
  std::string post(Micros time_s, std::string_view value) {
    const SensorTable table(*campus, sensors);
    Batch batch(table, now().unix_time + 1);
    batch.can_be_resent = true;
    batch.add({"t.0", "value", value, calendar.origin_unix + time_s * second});
    return admission.admit(batch, now()).first;
  }

  void seal_below(Round round) {
    admission.spool.advance(lease(), {.passed_below = round, .sealed_below = round, .answered = {round}});
  }

  void fill_spool_of_stalled_segment() {
    for (Micros round = 0; round < 60; ++round) offer(round, "1", "t.1");
    now_s += 11;
    admission.seats.heard(1).in_touch_at = now().steady;
  }

  // The rounds in which it counts, by its timeline alone.
  std::vector<Round> held_rounds() const {
    if (admission.holds.timeline_of(0) == nullptr) return {};
    HoldTimeline timeline = *admission.holds.timeline_of(0);
    std::set<Round> rounds;
    for (; timeline.next_report() != no_round; timeline.count_report(true))
      rounds.insert(timeline.next_report());
    timeline.for_each_run({0, 1000}, [&](RoundRange run, std::uint64_t steps) {
      for (Round round = run.first; round < run.end && steps != no_reading; ++round) rounds.insert(round);
    });
    return {rounds.begin(), rounds.end()};
  }

  Micros now_s = 100;
  std::shared_ptr<const Campus> campus = std::make_shared<const Campus>(parse_campus(two_floors));
  const std::vector<SensorId> sensors = {0, 1, 2, 3, 4};
  VerdictReport report{Reported::none, [](std::string_view) {}};
  Admission admission{{.max_spooled_readings = 40}, {}, report, 1, now()};
};

TEST_F(HeldAdmissionTest, WhatPrecedesAReadingFromBeforeTheHoldIsNotHeld) {
  set_hold(0);
  grant();
  EXPECT_EQ(offer(90, "10") + offer(95, "20"), "");
  set_hold(3 * second);
  EXPECT_EQ(offer(90, "10") + offer(95, "20") + offer(92, "15"), "");
  EXPECT_THAT(held_rounds(), IsEmpty());
  EXPECT_TRUE(lease().is_filled(92, 0));

  EXPECT_EQ(offer(99, "30") + offer(90, "10") + offer(93, "16") + offer(97, "25"), "");
  EXPECT_THAT(held_rounds(), ElementsAre(97, 98, 99, 100, 101));
}

TEST_F(HeldAdmissionTest, ADeathEndsAValueThatAwaitsItsSeat) {
  set_hold(60 * second);
  const SensorTable table(*campus, sensors);
  Batch value(table, now().unix_time);
  value.add({"t.0", "value", "1"});
  admission.admit(value, now(), {}, Sender::broker);
  now_s += 3;
  Batch will(table, now().unix_time);
  will.end_hold(0, will.arrival());
  admission.admit(will, now(), {}, Sender::broker);
  now_s += 20;
  grant();
  admission.decide_waiting({}, now());
  EXPECT_THAT(held_rounds(), ElementsAre(100, 101, 102));
}

TEST_F(HeldAdmissionTest, ALateValueIsNotHeldPastANewerOneThatTheGatewayHasStopped) {
  set_hold(100 * second);
  grant();
  now_s = 20;
  offer(18, "1");
  admission.holds.stop(0, now());
  offer(16, "2");
  EXPECT_THAT(held_rounds(), ElementsAre(16, 17, 18, 19));
}

TEST_F(HeldAdmissionTest, ANewValueInTheRoundOfAPlainReadingIsHeld) {
  set_hold(0);
  grant();
  EXPECT_EQ(offer(95, "20"), "");
  set_hold(3 * second);
  EXPECT_EQ(offer(95, "21"), "");
  EXPECT_THAT(held_rounds(), ::testing::Contains(96));
}

TEST_F(HeldAdmissionTest, AValueThatAFullSpoolRefusesEndsTheHoldBeforeItUnlessItIsARetry) {
  set_hold(600 * second);
  grant();
  EXPECT_EQ(offer(90, "10") + offer(96, "20"), "");
  fill_spool_of_stalled_segment();
  for (const Micros time_s : {90, 96, 92, 99})
    EXPECT_THAT(offer(time_s, "20"), ::testing::HasSubstr("overloaded"));
  EXPECT_THAT(held_rounds(), ElementsAre(90, 91, 96, 97, 98));
}

TEST_F(HeldAdmissionTest, AValueThatMayBeOlderThanThePlainReadingOfItsRoundIsNotHeld) {
  set_hold(0);
  grant();
  const SensorTable table(*campus, sensors);
  Batch batch(table, now().unix_time);
  batch.add({"t.0", "value", "20", calendar.origin_unix + 95 * second + 1});
  admission.admit(batch, now());
  set_hold(3 * second);
  EXPECT_NE(offer(95, "21"), "");
  EXPECT_THAT(held_rounds(), IsEmpty());
}

TEST_F(HeldAdmissionTest, NorIsItIfThePlainReadingWasReadBeforeTheEditAndTakenAfterIt) {
  set_hold(0);
  grant();
  const std::shared_ptr<const Campus> former = campus;
  const SensorTable table(*former, sensors);
  Batch batch(table, now().unix_time);
  batch.add({"t.0", "value", "20", calendar.start_of(95) + 1});
  set_hold(3 * second);
  admission.admit(batch, now());
  EXPECT_NE(offer(95, "21"), "");
  EXPECT_THAT(held_rounds(), IsEmpty());
}

TEST_F(HeldAdmissionTest, NorIsItIfBothAreEarly) {
  set_hold(0);
  grant();
  const SensorTable table(*campus, sensors);
  Batch batch(table, now().unix_time);
  batch.add({"t.0", "value", "20", calendar.start_of(105) + 1});
  admission.admit(batch, now());
  set_hold(3 * second);
  EXPECT_NE(offer(105, "21"), "");
  EXPECT_THAT(held_rounds(), IsEmpty());
}

TEST_F(HeldAdmissionTest, ABadValueThatHasWaitedSparesAValueThatArrivedAfterIt) {
  set_hold(4 * second);
  grant();
  EXPECT_EQ(post(97, "19"), "");
  const SensorTable table(*campus, sensors);
  Batch waiting(table, now().unix_time);
  waiting.add({"t.0", "value", "nonsense", calendar.start_of(99)});
  now_s = 102;
  EXPECT_EQ(post(102, "20"), "");
  admission.admit(waiting, now());
  EXPECT_THAT(held_rounds(), ElementsAre(97, 98, 102, 103, 104, 105));
}

TEST_F(HeldAdmissionTest, ItAlsoSparesOneThatHasEndedMeanwhile) {
  set_hold(9 * second);
  grant();
  const SensorTable table(*campus, sensors);
  Batch waiting(table, now().unix_time);
  waiting.add({"t.0", "value", "nonsense", calendar.start_of(99)});
  now_s = 105;
  EXPECT_EQ(post(102, "20"), "");
  post(105, "nonsense");
  admission.admit(waiting, now());
  EXPECT_THAT(held_rounds(), ElementsAre(102, 103, 104));
}

TEST_F(HeldAdmissionTest, ButItEndsOneOfWhichOnlyARetryDid) {
  set_hold(9 * second);
  grant();
  EXPECT_EQ(post(98, "19"), "");
  const SensorTable table(*campus, sensors);
  Batch waiting(table, now().unix_time);
  waiting.add({"t.0", "value", "nonsense", calendar.start_of(90)});
  EXPECT_EQ(post(98, "19"), "");
  admission.admit(waiting, now());
  EXPECT_THAT(held_rounds(), ElementsAre(98, 99));
}

class TwoSeatsTest : public HeldAdmissionTest {
 protected:
  // The sensor's second seat begins at round 50.
  TwoSeatsTest() {
    set_hold(600 * second);
    admission.spool.set_collector({1, calendar});
    for (const auto& [token, rounds] : {std::pair(1U, RoundRange{0, 50}), {2U, {50, no_round}}}) {
      LeaseTerms terms{0, {.token = token, .order = {0, token}}};
      terms.lease.seats.append(0, {rounds});
      admission.spool.set_terms(terms);
    }
  }

  void seal_first_round_of_second_seat() {
    admission.holds.tend(now());
    admission.spool.advance(*admission.spool.find(2),
                            {.passed_below = 51, .sealed_below = 51, .answered = {50}});
  }
};

TEST_F(TwoSeatsTest, AValueGetsNoSuccessOnceALaterSeatHasSealedTheRepeatsOfAnOlderOne) {
  EXPECT_EQ(post(40, "19"), "");
  seal_first_round_of_second_seat();
  EXPECT_THAT(post(45, "20"), ::testing::HasSubstr("is kept"));
  EXPECT_EQ(post(40, "19"), "") << "a retry";
}

TEST_F(TwoSeatsTest, NorDoesAReadingOfSuchARoundOnceTheHoldIsGone) {
  EXPECT_EQ(post(40, "19"), "");
  seal_first_round_of_second_seat();
  set_hold(0);
  EXPECT_THAT(post(50, "20"), ::testing::HasSubstr("late"));
}

TEST_F(TwoSeatsTest, AValueGetsSuccessIfThatSeatIsSealedOnlyBecauseItIsFull) {
  EXPECT_EQ(post(40, "19") + post(50, "21"), "");
  seal_first_round_of_second_seat();
  EXPECT_EQ(post(45, "20"), "");
}

TEST_F(HeldAdmissionTest, AValueWithoutACellGetsNoSuccessThoughItsSensorHasNoOpenSeat) {
  set_hold(600 * second);
  admission.spool.set_collector({1, calendar});
  // The sensor's only seat has ended, and is of another metric.
  Campus edited = *campus;
  Sensor successor = edited.sensors[0];
  successor.series = edited.sensors[3].series;
  edited.sensors[0].retired_in = successor.added_in = ++edited.version;
  edited.sensors.push_back(successor);
  ASSERT_NE(edited.metric_of(0).name, edited.metric_of(5).name);
  LeaseTerms terms{0, {.token = 1}};
  terms.lease.seats.append(0, {{0, 101}});
  admission.spool.set_terms(terms);
  campus = std::make_shared<const Campus>(std::move(edited));
  const std::vector<SensorId> wanted = {5};
  admission.serve(campus, wanted, now());

  const SensorTable table(*campus, wanted);
  Batch batch(table, now().unix_time + 1);
  batch.add({"t.0", "value", "20", now().unix_time});
  EXPECT_THAT(admission.admit(batch, now(), {}, Sender::broker).undecided, ElementsAre(0));
}

TEST_F(HeldAdmissionTest, AHoldEndsIfAnEditTakesItAway) {
  set_hold(800 * second);
  grant();
  EXPECT_EQ(offer(98, "7"), "");
  set_hold(0);
  EXPECT_THAT(held_rounds(), ElementsAre(98, 99));
}

TEST_F(HeldAdmissionTest, ARetryIsASuccessAfterItsCellIsForgotten) {
  set_hold(0);
  grant();
  EXPECT_EQ(offer(95, "20"), "");
  admission.spool.advance(lease(), {.passed_below = 2000, .sealed_below = 2000, .answered = {2000}});
  lease().forget_cells_below(2000);
  EXPECT_EQ(offer(95, "20"), "");
  EXPECT_THAT(offer(95, "21"), ::testing::HasSubstr("late"));
}

TEST_F(HeldAdmissionTest, ARepeatThatStandsDeniesAValueSuccess) {
  set_hold(600 * second);
  grant();
  EXPECT_EQ(offer(70, "7"), "");
  admission.holds.tend(now());
  admission.spool.settle_early(admission.spool.seats_of(0).back(), 78);
  admission.spool.hold(0, HeldSensor::Closed{78});
  EXPECT_THAT(post(75, "20"), ::testing::HasSubstr("is kept"));
  EXPECT_THAT(post(77, "20"), ::testing::HasSubstr("is kept"));
  EXPECT_EQ(post(79, "20"), "");
}

TEST_F(HeldAdmissionTest, AValueFromJustBeforeTheOpenRoundsIsHeldAndGetsNoSuccess) {
  set_hold(3 * second);
  grant();
  seal_below(100);
  EXPECT_THAT(post(99, "20"), ::testing::HasSubstr("is kept"));
  EXPECT_NE(post(99, "20"), "") << "its retry";
  EXPECT_THAT(held_rounds(), ::testing::IsSupersetOf({100, 101}));
  EXPECT_EQ(post(100, "21"), "");
}

TEST_F(HeldAdmissionTest, AValueOlderThanTheLatenessGetsNoSuccessUnlessItIsARetry) {
  set_hold(6000 * second);
  grant();
  EXPECT_EQ(post(95, "19"), "");
  now_s = 1000;
  admission.sealer.note_collector_time(now().unix_time, now());
  seal_below(700);
  EXPECT_THAT(post(200, "20"), ::testing::HasSubstr("is kept"));
  EXPECT_EQ(post(95, "19"), "");

  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_NE(post(300, "21"), "");
  EXPECT_EQ(post(95, "19") + post(700, "22"), "");
}

using BacklogTest = HeldAdmissionTest;

TEST_F(BacklogTest, SealingWaitsForASecondBacklogButNotForSlowClocks) {
  set_hold(0);
  grant();
  now_s = 1000;
  EXPECT_EQ(offer(690, "1", "t.1"), "");
  for (Micros reached = 100; reached < 160; reached += 6, ++now_s) {
    EXPECT_EQ(offer(reached, "1"), "");
    EXPECT_TRUE(admission.sealer.awaits_backlog(now())) << reached;
  }
  for (int step = 0; step < 8; ++step, ++now_s) {
    EXPECT_EQ(offer(now_s - 840, "1"), "");
    EXPECT_EQ(admission.sealer.awaits_backlog(now()), step < 2) << step;
  }
}

TEST_F(HeldAdmissionTest, ALateReadingDoesNotJoinARepeatThatIsYetToBeTold) {
  set_hold(60 * second);
  grant();
  now_s = 500;
  EXPECT_EQ(offer(500, "1"), "");
  now_s = 505;
  set_hold(0);
  EXPECT_EQ(offer(505, "2"), "");
  EXPECT_THAT(offer(500, "3"), ::testing::HasSubstr("duplicate"));
  // It takes the repeat's place, and gets no cell beside it.
  EXPECT_EQ(offer(501, "3"), "");
  EXPECT_TRUE(admission.holds.timeline_of(0)->waits_for(501));
  EXPECT_FALSE(lease().is_filled(501, 0));
  EXPECT_THAT(held_rounds(), ElementsAre(500, 501));
  EXPECT_THAT(offer(501, "4"), ::testing::HasSubstr("duplicate"));
  EXPECT_EQ(offer(499, "3"), "");
}

TEST_F(HeldAdmissionTest, ADeathTakesNoRepeatsBackThoughTheGatewaysClockIsFarBehind) {
  set_hold(60 * second);
  grant();
  now_s = 500;
  admission.sealer.note_collector_time(now().unix_time, now());
  EXPECT_EQ(offer(500, "1"), "");
  now_s = 503;
  const Instant behind{now().steady, now().unix_time - 400 * second};
  const SensorTable table(*campus, sensors);
  Batch batch(table, behind.unix_time);
  batch.hold_ends.push_back({0, behind.unix_time, 0, Batch::HoldEnd::Kind::unstamped, behind.unix_time});
  admission.admit(batch, behind);
  EXPECT_THAT(held_rounds(), ElementsAre(500, 501, 502));
}

TEST_F(HeldAdmissionTest, NorDoesItAfterARestartWithTheCollectorOutOfReach) {
  set_hold(60 * second);
  grant();
  now_s = 503;
  EXPECT_EQ(offer(500, "1"), "");
  admission.spool.advance(lease(), {.passed_below = 490, .sealed_below = 490, .repeated_below = 503});

  Instant behind{now().steady, now().unix_time - 400 * second};
  Admission restarted({}, std::move(admission.spool), report, 2, behind);
  restarted.serve(campus, sensors, behind);
  behind = {behind.steady + 2 * second, behind.unix_time + 2 * second};
  const SensorTable table(*campus, sensors);
  Batch will(table, behind.unix_time);
  will.end_hold(0, will.arrival());
  restarted.admit(will, behind);
  EXPECT_EQ(restarted.holds.timeline_of(0)->values_end(), 505);
}

TEST_F(HeldAdmissionTest, NorIfOnlyTheValuesShowThatTheClockIsBehind) {
  set_hold(60 * second);
  grant();
  now_s = 503;
  EXPECT_EQ(offer(500, "1") + offer(503, "2"), "");
  const Instant behind{now().steady, now().unix_time - 400 * second};
  const SensorTable table(*campus, sensors);
  Batch will(table, behind.unix_time);
  will.end_hold(0, will.arrival());
  admission.admit(will, behind);
  EXPECT_THAT(held_rounds(), ElementsAre(500, 501, 502, 503));
}

TEST_F(HeldAdmissionTest, NorIfTheClockWasPutRightWhileTheDeathWaited) {
  set_hold(60 * second);
  grant();
  now_s = 503;
  admission.sealer.note_collector_time(now().unix_time, now());
  EXPECT_EQ(offer(500, "1"), "");
  const SensorTable table(*campus, sensors);
  Batch will(table, now().unix_time - 400 * second);
  will.end_hold(0, will.arrival());
  admission.admit(will, now());
  EXPECT_THAT(held_rounds(), ElementsAre(500, 501, 502));
}

}  // namespace
}  // namespace grove::gateway
