#include <gmock/gmock.h>

#include "campus/two_floors.h"
#include "gateway/admission/admission.h"
#include "support/memory_spool_disk.h"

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

  void grant(std::optional<OpenRounds> inheritance = {}) {
    for (const SegmentId segment : {0, 1}) {
      SpooledLease& lease = admission.open(segment, 1 + segment, now());
      admission.bind(
          lease,
          {calendar, std::vector<Round>(lease.terms().sensors.size()), 0, std::exchange(inheritance, {})},
          now());
      admission.ownership.hear(segment, Ownership::Answer::granted, now().steady);
      admission.ownership.title(segment, now().steady).is_connected = true;
    }
  }

  SpooledLease& lease() { return *admission.spool.find(0); }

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
    admission.spool.advance(lease(), {.passed_below = round, .sealed_below = round, .answered_below = round});
  }

  void fill_spool_of_stalled_segment() {
    for (Micros round = 0; round < 60; ++round) offer(round, "1", "t.1");
    now_s += 11;
    admission.ownership.hear(1, Ownership::Answer::granted, now().steady);
  }

  // The rounds in which it counts, by its timeline alone.
  std::vector<Round> held_rounds() {
    struct Recorder final : HoldTimeline::Cells {
      bool add(Round round, std::uint64_t steps, bool) override {
        if (steps != no_reading) rounds.push_back(round);
        return true;
      }
      bool can_amend(Round) override { return true; }
      void amend(Round, std::uint64_t, std::uint64_t, bool) override { ADD_FAILURE(); }
      void lose(Round) override { ADD_FAILURE(); }

      std::vector<Round> rounds;
    } cells;
    if (!lease().holds().values().contains(0)) return {};
    HoldTimeline timeline = lease().holds().values().at(0);
    timeline.repeat(timeline.count_reports(1000, cells), cells);
    std::ranges::sort(cells.rounds);
    return cells.rounds;
  }

  Micros now_s = 100;
  std::shared_ptr<const Campus> campus = std::make_shared<const Campus>(parse_campus(two_floors));
  const std::vector<SensorId> sensors = {0, 1, 2, 3, 4};
  testing::MemorySpoolDisk disk;
  Admission admission{{.max_spooled_readings = 40}, disk, campus, [](std::string_view) {}, now()};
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

TEST_F(HeldAdmissionTest, AGrantThatComesAsTheGatewayStopsKeepsItsHolds) {
  set_hold(3 * second);
  Bytes source;
  ByteWriter out(source);
  out.number(0);
  out.text("site/t.0");
  admission.spool.add_note({"wills mqtt a:1 g", false, source});
  OpenRounds left{.cells_key = 9, .sensors = {0}, .starts = {0}};
  left.holds.holds[0].add({{99, 0}, 5, 102});
  SpooledLease& asked = admission.open(0, 1, now());
  ASSERT_THAT(admission.withdraw_requests(), ElementsAre(0));
  admission.bind(asked, {calendar, std::vector<Round>(asked.terms().sensors.size()), 0, left}, now());
  EXPECT_THAT(held_rounds(), ElementsAre(99, 100, 101));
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

TEST_F(HeldAdmissionTest, AnInheritedHoldEndsIfAnEditHasTakenItAway) {
  set_hold(0);
  OpenRounds open{.cells_key = 9};
  open.sensors = campus->segments[0].sensors;
  open.starts.resize(open.sensors.size());
  open.holds.holds[0].add({{98, 0}, 7, 900});
  grant(open);
  EXPECT_THAT(held_rounds(), ElementsAre(98, 99));
}

TEST_F(HeldAdmissionTest, ARetryIsASuccessAfterItsCellIsForgotten) {
  set_hold(0);
  grant();
  EXPECT_EQ(offer(95, "20"), "");
  admission.spool.advance(lease(), {.passed_below = 2000, .sealed_below = 2000, .answered_below = 2000});
  lease().forget_cells_below(2000);
  EXPECT_EQ(offer(95, "20"), "");
  EXPECT_THAT(offer(95, "21"), ::testing::HasSubstr("late"));
}

TEST_F(HeldAdmissionTest, ARepeatThatStandsRefusesAValueBetweenTwoLeasesToo) {
  set_hold(600 * second);
  OpenRounds open{.cells_key = 9};
  open.sensors = campus->segments[0].sensors;
  open.starts.resize(open.sensors.size());
  open.holds.holds[0].add({{70, 0}, 7, 900});
  grant(open);
  admission.sealer.note_collector_time(now().unix_time, now());
  now_s += 20;
  admission.holds.fill(lease(), 90, false, now());
  admission.spool.place(lease());
  admission.spool.advance(lease(), {.passed_below = 90, .answered_below = 90});
  ASSERT_TRUE(lease().is_filled(79, 0));
  SpooledHolds(admission.spool, lease()).close_before(0, 78);
  ASSERT_THAT(offer(75, "20"), ::testing::HasSubstr("late"));

  LeaseTerms terms = lease().terms();
  terms.leaving = true;
  terms.heir = 11;
  admission.spool.set_terms(terms);
  EXPECT_THAT(offer(76, "20"), ::testing::HasSubstr("late"));
  admission.succeed(lease(), now());
  ASSERT_TRUE(lease().terms().is_heir());
  EXPECT_THAT(offer(77, "20"), ::testing::HasSubstr("late"));
  EXPECT_EQ(offer(79, "20"), "");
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
  admission.ownership.hear(0, Ownership::Answer::granted, now().steady);
  seal_below(700);
  EXPECT_THAT(post(200, "20"), ::testing::HasSubstr("is kept"));
  EXPECT_EQ(post(95, "19"), "");

  LeaseTerms terms = lease().terms();
  terms.leaving = true;
  terms.heir = 11;
  admission.spool.set_terms(terms);
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_THAT(post(300, "21"), ::testing::HasSubstr("is kept"));
  EXPECT_EQ(post(95, "19") + post(700, "22"), "");
}

TEST_F(HeldAdmissionTest, ANewerCampusOfTheCollectorFreesNoMovedSensor) {
  admission.serve(campus, std::span(sensors).first(4), now());
  admission.bind(admission.open(0, 1, now()), {calendar, {0, 0, 0, 0}}, now());
  auto moved = std::make_shared<Campus>(*campus);
  moved->sensors.push_back(campus->sensors[4]);
  moved->sensors[5].segment = 0;
  moved->version = moved->sensors[5].added_in = moved->sensors[4].retired_in = 2;
  admission.serve(moved, std::vector<SensorId>{0, 1, 2, 3, 5}, now());
  const auto hear = [&](SensorSet blocked, std::uint32_t version) {
    admission.hear_of_moves(0, {.blocked = std::move(blocked), .campus_version = version}, now());
    return admission.duty(0).back() == 5;
  };
  SensorSet next_id;
  next_id.append(6);
  EXPECT_FALSE(hear(next_id, 3)) << "it names the sensor by an id that the gateway does not know";
  EXPECT_TRUE(hear({}, 2));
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

}  // namespace
}  // namespace grove::gateway
