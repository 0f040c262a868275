#include "gateway/admission/admission.h"

#include <gmock/gmock.h>

#include "campus/two_floors.h"
#include "gateway/host/errand.h"
#include "support/memory_spool_disk.h"

namespace grove::gateway {
namespace {

constexpr RoundClock calendar{1'800'000'000 * second, second};

// Those whose own rows had been passed.
std::size_t late_readings(const SpooledLease& lease) {
  std::size_t count = lease.supplements().size();
  lease.rows().for_each({0, no_round}, [&](const RowStore::Slice& slice) {
    count += slice.strip.shift > 0 ? slice.size() : 0;
  });
  return count;
}

class AdmissionTest : public ::testing::Test {
 protected:
  AdmissionTest() { admission.serve(campus, sensors, now()); }

  Instant now() const { return {now_s * second, calendar.origin_unix + now_s * second}; }

  SpooledLease& grant(SegmentId segment, Round start = 0) {
    SpooledLease& lease = admission.open(segment, 1 + segment, now());
    bind(lease, start);
    return lease;
  }

  void bind(SpooledLease& lease, Round start, std::optional<OpenRounds> inheritance = {}) {
    admission.bind(
        lease, {calendar, std::vector<Round>(lease.terms().sensors.size(), start), 0, std::move(inheritance)},
        now());
    hear(lease.terms().segment);
  }

  void hear(SegmentId segment, Ownership::Answer answer = Ownership::Answer::granted) {
    admission.ownership.hear(segment, answer, now().steady);
    admission.ownership.title(segment, now().steady).is_connected = true;
  }

  // Until the goodbye is answered.
  void begin_renewal(SpooledLease& lease) {
    LeaseTerms terms = lease.terms();
    terms.leaving = true;
    terms.heir = terms.token + 10;
    admission.spool.set_terms(terms);
  }

  void serve_without_segment_0() {
    grant(1);
    now_s += 11;
    hear(1);
    ASSERT_TRUE(admission.has_room(now()));
  }

  bool can_admit(std::string_view sensor) {
    Batch batch(table, now().unix_time);
    batch.add({sensor, "value", "1"});
    return admission.can_admit(batch, now());
  }

  // What a restart would find.
  Spool reopened() {
    disk.write(admission.spool.begin_write());
    admission.spool.end_write();
    return {disk, *campus, 1 << 20};
  }

  // The verdict given on the spot, or nothing.
  std::string offer(std::string_view sensor, Micros time_s, Sender sender = Sender::hears_refusals) {
    Batch batch(table, now().unix_time);
    batch.add({sensor, "value", "1", calendar.origin_unix + time_s * second});
    lines.clear();
    last_refusals = admission.admit(batch, now(), {}, sender);
    const std::size_t start = lines.find("refused:");
    return lines.empty() ? "" : lines.substr(start + 8, lines.find('"', start) - start - 8);
  }

  Micros now_s = 100;
  const std::shared_ptr<const Campus> campus = std::make_shared<const Campus>(parse_campus(two_floors));
  const std::vector<SensorId> sensors = {0, 1, 2, 3, 4};
  const SensorTable table{*campus, sensors};
  testing::MemorySpoolDisk disk;
  std::string lines;
  Refusals last_refusals;
  Admission admission{
      {.max_spooled_readings = 4}, disk, campus, [this](std::string_view text) { lines += text; }, now()};
};

TEST_F(AdmissionTest, TakesNothingBeforeTheLeasesBind) {
  EXPECT_FALSE(admission.has_room(now()));
  grant(0);
  EXPECT_FALSE(can_admit("t.0")) << "the other segment is about to be granted";
  grant(1);
  EXPECT_TRUE(admission.has_room(now()));
}

TEST_F(AdmissionTest, RefusesOnTheSpotWhatCouldNotCount) {
  SpooledLease& lease = grant(0, 50);
  grant(1);
  EXPECT_EQ(offer("t.0", -1), "late");
  EXPECT_EQ(offer("t.0", 49), "late");
  EXPECT_EQ(offer("t.0", 50), "");
  EXPECT_EQ(offer("t.0", 161), "beyond_horizon");
  admission.spool.advance(lease, {.passed_below = 60, .sealed_below = 55, .promised_below = 55});
  EXPECT_EQ(offer("t.0", 50), "duplicate");
  EXPECT_EQ(offer("t.1", 50), "late");
  EXPECT_EQ(offer("t.0", 55), "");
  EXPECT_EQ(offer("t.0", 55), "duplicate");
  EXPECT_EQ(late_readings(lease), 1);
}

TEST_F(AdmissionTest, AFullSegmentSlowsSendersWhileItMovesAndIsRefusedOnceItStalls) {
  grant(0), grant(1);
  for (const Micros time_s : {1, 2, 3, 4}) offer("t.0", time_s);
  EXPECT_FALSE(admission.has_room(now()));
  EXPECT_EQ(offer("t.0", 5), "") << "it was on its way";
  now_s += 11;
  EXPECT_FALSE(admission.has_room(now())) << "with all segments cut off, senders keep their readings";
  hear(1);
  EXPECT_TRUE(admission.has_room(now()));
  EXPECT_EQ(offer("t.0", 6), "overloaded");
  EXPECT_EQ(offer("roof", 6), "");
}

TEST_F(AdmissionTest, ASegmentThatARivalKeepsIsRefusedOnceItHasHadTimeToHandItOver) {
  hear(1, Ownership::Answer::rival);
  grant(0);
  EXPECT_FALSE(admission.has_room(now()));
  now_s += 21;
  hear(0);
  EXPECT_TRUE(admission.has_room(now()));
  EXPECT_EQ(offer("roof", 100), "");
  EXPECT_EQ(admission.spool.parked().size(), 1);
  now_s += 600;
  hear(0);
  admission.review(now());
  EXPECT_EQ(admission.report.counts().by_verdict[static_cast<std::size_t>(Verdict::held)], 1);
  EXPECT_EQ(offer("roof", 700), "held");
}

TEST_F(AdmissionTest, ABrokerThatFillsAStalledSegmentWaitsAndIsNotRefused) {
  SpooledLease& stalled = grant(0);
  grant(1);
  for (const Micros time_s : {1, 2, 3, 4}) offer("t.0", time_s);
  now_s += 11;
  hear(1);
  EXPECT_EQ(offer("roof", 5, Sender::broker), "");
  EXPECT_TRUE(admission.has_room(now(), Sender::broker));
  EXPECT_EQ(offer("t.0", 5, Sender::broker), "");
  EXPECT_FALSE(admission.has_room(now(), Sender::broker));
  EXPECT_TRUE(admission.has_room(now()));
  admission.spool.advance(stalled, {.passed_below = 9, .answered_below = 9});
  EXPECT_TRUE(admission.has_room(now(), Sender::broker));
}

TEST_F(AdmissionTest, ReadingsOfASegmentOutOfReachAreParkedAndJudgedByItsLease) {
  serve_without_segment_0();
  for (const Micros time_s : {40, 60, 60}) {
    EXPECT_EQ(offer("t.0", time_s), "");
    EXPECT_EQ(last_refusals.count, 1) << "it may yet be late, or a duplicate";
  }
  EXPECT_EQ(reopened().parked().size(), 3);
  const RoundLimits limits = admission.with_room_for_parked({.sealable = 90}, calendar, now());
  EXPECT_EQ(std::pair(limits.sealable, limits.complete), (std::pair<Round, Round>(40, 0)));

  const SpooledLease& lease = grant(0, 50);
  admission.report.flush();
  EXPECT_THAT(lines, ::testing::ContainsRegex("40.*refused:late.*60.*refused:duplicate"));
  EXPECT_EQ(lease.reading_count(), 1);
  EXPECT_EQ(reopened().reading_count(), 1);
  admission.review(now());
  EXPECT_EQ(admission.with_room_for_parked({}, calendar, now()).complete, no_round);
}

TEST_F(AdmissionTest, AParkedReadingWithoutATimeIsRefusedIfAnotherGatewayHasServedMeanwhile) {
  serve_without_segment_0();
  offer("t.0", 60), offer("t.1", now_s);
  SpooledLease& lease = admission.open(0, 1, now());
  admission.bind(lease, {.clock = calendar, .starts = {0, 0, 0, 0}, .estate = {{9}}}, now());
  ASSERT_EQ(lease.reading_count(), 1);
  EXPECT_EQ(lease.row_readings().front().round, 60);
}

TEST_F(AdmissionTest, ASensorThatMovesFromASegmentOutOfReachCountsThereMeanwhile) {
  const SpooledLease& cut_off = grant(0);
  grant(1);
  auto edited = std::make_shared<Campus>(*campus);
  edited->sensors.push_back(campus->sensors[0]);
  edited->sensors.back().segment = 1;
  edited->sensors.back().added_in = edited->sensors[0].retired_in = 2;
  const std::vector<SensorId> wanted{1, 2, 3, 4, 5};
  admission.serve(edited, wanted, now());
  now_s += 11;
  hear(1);
  const SensorTable names(*edited, wanted);
  Batch batch(names, now().unix_time);
  batch.add({"t.0", "value", "1"});
  ASSERT_TRUE(admission.can_admit(batch, now()));
  EXPECT_EQ(admission.admit(batch, now()).count, 0);
  EXPECT_EQ(cut_off.reading_count(), 1);
}

TEST_F(AdmissionTest, ABatchFromBeforeAnEditFindsItsSensorsNewId) {
  SpooledLease& lease = grant(0);
  grant(1);
  auto edited = std::make_shared<Campus>(*campus);
  edited->sensors.push_back(campus->sensors[0]);
  edited->sensors.back().added_in = edited->sensors[0].retired_in = 2;
  admission.serve(edited, std::vector<SensorId>{1, 2, 3, 4, 5}, now());
  begin_renewal(lease);

  Batch request(table, now().unix_time);
  request.add({"t.0", "value", "1"});
  request.add({"t.1", "value", "1"});
  request.can_be_resent = true;
  EXPECT_TRUE(admission.leaves_with_sender(request));

  EXPECT_EQ(offer("t.0", 99, Sender::broker), "");
  admission.succeed(lease, now());
  bind(lease, 90);
  EXPECT_EQ(lease.reading_count(), 1);
  EXPECT_EQ(offer("t.0", 100, Sender::broker), "");
  EXPECT_EQ(lease.reading_count(), 2);
  EXPECT_TRUE(lease.is_filled(100, lease.terms().position_of(5)));
}

TEST_F(AdmissionTest, ALeaseWhoseSensorsMovePutsNoLateReadingIntoALaterRow) {
  SpooledLease& lease = grant(0);
  grant(1);
  admission.spool.advance(lease, {.passed_below = 100});
  offer("t.0", 95);
  ASSERT_NE(lease.rows().next_row(0), no_round);
  lease.avoid_waves();
  begin_renewal(lease);
  EXPECT_EQ(lease.rows().next_row(0), no_round);
  EXPECT_EQ(lease.supplements().size(), 1);
}

TEST_F(AdmissionTest, EveryGoodbyeOfAHandoverCarriesTheEstate) {
  grant(0), grant(1);
  std::vector<std::string> left_behind;
  EXPECT_THAT(admission.estate_for(0, 0, left_behind).contents, ::testing::IsEmpty());
  admission.hand_over(now());
  for (const SegmentId segment : {1, 0})
    EXPECT_FALSE(admission.estate_for(segment, 0, left_behind).contents.empty());
}

TEST_F(AdmissionTest, AnOutdatedLeaseServesOnUntilItCanBeDrained) {
  SpooledLease& lease = grant(0);
  grant(1);
  now_s += 11;
  admission.serve(campus, std::span(sensors).subspan(1), now());
  EXPECT_FALSE(admission.should_leave(lease, now()));
  EXPECT_EQ(offer("t.1", 100), "");
  hear(0);
  EXPECT_TRUE(admission.should_leave(lease, now()));
}

TEST_F(AdmissionTest, ReadingsBetweenTwoLeasesAreJudgedAtOnceAndGoToTheHeir) {
  SpooledLease& lease = grant(0, 50);
  grant(1);
  begin_renewal(lease);
  EXPECT_TRUE(can_admit("t.1"));
  EXPECT_EQ(offer("t.1", 49), "late");
  EXPECT_EQ(offer("t.1", 60), "");
  const OpenRounds left = OpenRounds::of(lease, 1000);
  admission.serve(campus, std::span(sensors).subspan(1), now());
  admission.succeed(lease, now());
  EXPECT_EQ(offer("t.1", 60), "duplicate");
  EXPECT_EQ(offer("t.1", 49), "late");
  EXPECT_EQ(offer("t.1", 90), "");
  EXPECT_EQ(reopened().leases().at(0).deferred().size(), 2);

  admission.hand_over(now());
  EXPECT_FALSE(admission.should_leave(lease, now())) << "only a lease that binds can pass on its open rounds";
  bind(lease, 70, left);
  admission.spool.place(lease);
  EXPECT_EQ(late_readings(lease), 1);
  EXPECT_EQ(lease.reading_count(), 2);
  EXPECT_EQ(reopened().reading_count(), 2);
  EXPECT_THAT(disk.undelivered, ::testing::IsEmpty());
}

TEST_F(AdmissionTest, AnHeirInANewHistoryCanReplaceRepeatsIfTheLogHasItsGoodbye) {
  auto edited = std::make_shared<Campus>(*campus);
  edited->sensors[0].hold = 600 * second;
  admission.serve(edited, sensors, now());
  const SensorTable held_table(*edited, sensors);
  const auto hold = [&](Micros time_s, std::string_view value) {
    Batch batch(held_table, now().unix_time);
    batch.add({"t.0", "value", value, calendar.origin_unix + time_s * second});
    return admission.admit(batch, now()).first;
  };
  SpooledLease& lease = grant(0, 97);
  grant(1);
  admission.add_to_pedigree(lease, 0, 9);
  ASSERT_EQ(hold(97, "10") + hold(99, "11"), "");
  admission.holds.fill(lease, 100, false, now());
  admission.spool.place(lease);
  admission.spool.advance(
      lease, {.passed_below = 100, .sealed_below = 97, .answered_below = 100, .promised_below = 97});
  ASSERT_TRUE(lease.holds().values().at(0).repeats().at(98));
  begin_renewal(lease);
  const OpenRounds left = OpenRounds::of(lease, 1000);
  admission.succeed(lease, now());
  ASSERT_EQ(hold(98, "20"), "");
  lines.clear();
  admission.bind(lease,
                 {.clock = calendar,
                  .starts = std::vector<Round>(lease.terms().sensors.size(), 100),
                  .sealed_below = 97,
                  .inheritance = left,
                  .history = 1,
                  .untouched_since = 9},
                 now());
  admission.holds.fill(lease, 100, false, now());
  admission.spool.place(lease);
  admission.report.flush();
  EXPECT_EQ(lines, "");
  EXPECT_GT(late_readings(lease), 0);
}

TEST_F(AdmissionTest, LetsGoOfASensorThatHasLeftBeforeItAsksForOneThatHasCome) {
  admission.serve(campus, std::span(sensors).first(4), now());
  SpooledLease& lease = grant(0);
  auto swapped = std::make_shared<Campus>(*campus);
  swapped->version = 2;
  for (const auto& [sensor, segment] : {std::pair<SensorId, SegmentId>{0, 1}, {4, 0}}) {
    swapped->sensors.push_back(campus->sensors[sensor]);
    swapped->sensors.back().segment = segment;
    swapped->sensors.back().added_in = swapped->sensors[sensor].retired_in = 2;
  }
  begin_renewal(lease);
  EXPECT_EQ(offer("t.0", 60), "");
  admission.serve(swapped, std::vector<SensorId>{1, 2, 3, 6}, now());
  admission.hear_of_moves(0, {.campus_version = 2}, now());
  for (const std::vector<SensorId>& asked : {std::vector<SensorId>{0, 1, 2, 3}, {1, 2, 3}, {1, 2, 3, 6}}) {
    ASSERT_TRUE(admission.should_leave(lease, now()));
    begin_renewal(lease);
    admission.succeed(lease, now());
    EXPECT_EQ(lease.terms().sensors, asked);
    bind(lease, 0);
    admission.spool.place(lease);
    admission.spool.advance(lease, {.passed_below = 61, .answered_below = 61});
  }
  EXPECT_FALSE(admission.should_leave(lease, now()));
  EXPECT_THAT(disk.undelivered, ::testing::IsEmpty());
}

TEST_F(AdmissionTest, RefusesASensorThatTheCollectorKnowsByALaterId) {
  grant(1);
  const std::vector<LeaseRun> runs{{.count = 1, .taken = RoundSet({0, no_round})}, {.count = 3}};
  admission.bind(admission.open(0, 1, now()), {calendar, {0, 0, 0, 0}, 0, {}, 0, 0, runs}, now());
  hear(0);
  EXPECT_EQ(offer("t.0", 60), "unknown_sensor");
  EXPECT_EQ(offer("t.1", 60), "");
}

TEST_F(AdmissionTest, ARewindRenumbersSupplementsAndKeepsThoseOfClosedRoundsInTheFile) {
  SpooledLease& lease = grant(0);
  grant(1);
  admission.spool.advance(lease, {.passed_below = 60, .answered_below = 60, .answered_supplements = 9});
  offer("t.0", 20), offer("t.0", 40);
  admission.rewind(lease,
                   {.passed_below = 35, .sealed_below = 30, .answered_below = 35, .answered_supplements = 4});
  const Spool stored = reopened();
  EXPECT_EQ(stored.leases().at(0).progress(), (LeaseProgress{60, 30, 35, 4, 30}));
  ASSERT_EQ(stored.leases().at(0).supplements().size(), 1);
  EXPECT_EQ(stored.leases().at(0).supplements().front().round, 40);
  ASSERT_EQ(disk.undelivered.size(), 1);
  EXPECT_EQ(disk.undelivered.front().round, 20);
}

TEST_F(AdmissionTest, AForgottenLeaseLeavesItsReadingsToANewOneFromItsStartOn) {
  SpooledLease& forgotten = grant(0);
  grant(1);
  offer("t.0", 20), offer("t.0", 40);
  admission.start_over(forgotten, 77, now());
  EXPECT_FALSE(can_admit("t.0"));
  SpooledLease& lease = *admission.spool.find(0);
  bind(lease, 30);
  EXPECT_EQ(reopened().reading_count(), 1);
  EXPECT_EQ(lease.row_readings().front().round, 40);
  EXPECT_EQ(disk.undelivered.size(), 1);
}

// Lease 9 is lost with readings of the rounds 5 and 20. The backup is sealed below 10, and has rows below 30.
class LostLeaseTest : public AdmissionTest {
 protected:
  SpooledLease& regrant(std::uint64_t untouched_since) {
    SpooledLease& lost = grant(0);
    grant(1);
    admission.add_to_pedigree(lost, 0, 9);
    offer("t.0", 5), offer("t.0", 20);
    return regrant(lost, untouched_since);
  }

  SpooledLease& regrant(SpooledLease& lost, std::uint64_t untouched_since) {
    admission.start_over(lost, 77, now());
    SpooledLease& lease = *admission.spool.find(0);
    admission.bind(lease,
                   {.clock = calendar,
                    .starts = std::vector<Round>(lease.terms().sensors.size(), 30),
                    .sealed_below = 10,
                    .history = 1,
                    .untouched_since = untouched_since},
                   now());
    hear(0);
    return lease;
  }
};

TEST_F(LostLeaseTest, ItsReadingsFillTheOpenRoundsOfAnEarlierLease) {
  const SpooledLease& lease = regrant(8);
  EXPECT_EQ(reopened().reading_count(), 1);
  EXPECT_EQ(late_readings(lease), 1);
  EXPECT_EQ(lease.progress().promised_below, 20);
  ASSERT_EQ(disk.undelivered.size(), 1);
  EXPECT_EQ(disk.undelivered.front().round, 5);
  EXPECT_EQ(offer("t.0", 21), "late") << "the backup may have that cell";
}

TEST_F(LostLeaseTest, TheCellsThatItFoundEmptyStayOpen) {
  SpooledLease& lost = grant(0, 15);
  grant(1);
  admission.add_to_pedigree(lost, 0, 9);
  offer("t.0", 20), offer("t.0", 40);
  // These are delivered, so the backup may have them.
  admission.spool.add_cells(lost, 0, FilledCells::renumbered(lost.page_of_cells(0), 0, 1));
  admission.spool.place(lost);
  admission.spool.advance(lost, {.passed_below = 45, .sealed_below = 15, .promised_below = 15});
  regrant(lost, 8);
  EXPECT_EQ(offer("t.0", 14), "late");
  EXPECT_EQ(offer("t.0", 20), "duplicate");
  EXPECT_EQ(offer("t.0", 21), "");
  EXPECT_EQ(offer("t.1", 20), "duplicate");
  EXPECT_EQ(offer("t.1", 40), "") << "the backup ends before that";
  EXPECT_TRUE(reopened().find(0)->is_filled(20, 1));
  EXPECT_THAT(disk.undelivered, ::testing::IsEmpty());
}

TEST_F(LostLeaseTest, ItsRowsStayPackedUntilTheyCountOrAreGivenUp) {
  constexpr Round rounds = 100'000;
  SpooledLease& lost = grant(0);
  admission.add_to_pedigree(lost, 0, 9);
  for (Round round = 0; round < rounds; ++round) admission.spool.add(lost, {round, 1, round % 7});
  admission.start_over(lost, 76, now());
  for (int write = 0; write < 2; ++write) {  // The first is a snapshot.
    const Spool spool = reopened();
    EXPECT_EQ(spool.reading_count(), rounds);
    EXPECT_LT(spool.size_bytes(), 8 * rounds);
    admission.start_over(*admission.spool.find(0), 76, now());
  }
  regrant(*admission.spool.find(0), 8);
  Spool spool = reopened();
  EXPECT_EQ(spool.reading_count(), rounds - 10);
  EXPECT_EQ(disk.undelivered.size(), 10);
  std::vector<HeldReading> readings = spool.find(0)->row_readings();
  std::ranges::copy(spool.find(0)->supplements(), std::back_inserter(readings));
  std::ranges::sort(readings, {}, &HeldReading::round);
  ASSERT_EQ(readings.size(), rounds - 10);
  for (Round round = 10; round < rounds; ++round)
    ASSERT_EQ(readings[round - 10], (HeldReading{round, 1, round % 7}));
}

TEST_F(LostLeaseTest, ItsRowsAreGivenUpOnceIfAnotherGatewayHasTheSensors) {
  SpooledLease& lost = grant(0);
  admission.spool.add(lost, {20, 1, 3});
  admission.start_over(lost, 76, now());
  reopened();
  admission.stand_by(*admission.spool.find(0), {.history = 1}, now());
  EXPECT_EQ(reopened().reading_count(), 0);
  EXPECT_THAT(disk.undelivered,
              ::testing::ElementsAre(::testing::FieldsAre(20, 1, 3, calendar.start_of(20))));
}

TEST_F(LostLeaseTest, TheyAreNotSentAgainIfTheBackupHasThatVeryLease) {
  regrant(9);
  EXPECT_EQ(reopened().reading_count(), 0);
  EXPECT_EQ(disk.undelivered.size(), 2);
  EXPECT_EQ(offer("t.0", 21), "late");
}

TEST_F(AdmissionTest, ARenewalKeepsAMovedSensorsOwnHoldAndNotThatOfItsFormerId) {
  const std::vector<FormerId> formers{{5, 0}};
  Legacy legacy{.note = OpenRounds{.passed_below = 30, .sensors = {0, 1}, .starts = {0, 0}}.note()};
  legacy.sensors.append(5);
  EXPECT_EQ(pasts_in({&legacy, 1}, std::nullopt, formers).size(), 1);
  legacy.note = {};
  EXPECT_THAT(pasts_in({&legacy, 1}, OpenRounds{.sensors = {0, 5}, .starts = {0, 30}}, formers),
              ::testing::IsEmpty());
}

TEST_F(AdmissionTest, ABurstOfRedeliveriesIsNotAcknowledgedAfterADoubt) {
  grant(0), grant(1);
  ASSERT_TRUE(admission.has_room(now()));
  const Batch batch(table, now().unix_time);
  const auto receipts = [](const Refusals&) { return std::vector<InputNote>{{"mqtt", false, {1}}}; };
  Errand errand(admission, batch, batch.arrival(), receipts, admission.ownership.term());
  ASSERT_EQ(errand.advance(now()), Errand::Need::write);
  admission.ownership.doubt(now().steady);
  reopened();
  EXPECT_EQ(errand.advance(now()), Errand::Need::turn);
  hear(0), hear(1);
  admission.review(now());
  EXPECT_EQ(errand.advance(now()), Errand::Need::nothing);
}

TEST_F(AdmissionTest, AGatewayNamesItsFormerLeasesAfterItHasLeftAndRestarted) {
  SpooledLease& lease = grant(0);
  admission.add_to_pedigree(lease, 3, 9);
  const Pedigree expected{{{3, 9, lease.terms().sensor_set()}}};
  admission.close(lease, Verdict::retired, now());
  EXPECT_EQ(reopened().pedigrees().at(0), expected);
  EXPECT_EQ(admission.claim_for(admission.open(0, 77, now())).pedigree, expected);
}

TEST_F(AdmissionTest, AGatewayInChargeAwaitsARollCallForASegmentThatItHasNotServed) {
  const SpooledLease& served = grant(0);
  const SpooledLease& wanted = admission.open(1, 77, now());
  hear(1, Ownership::Answer::free);
  admission.review(now());
  EXPECT_TRUE(admission.claim_for(served).is_sure);
  EXPECT_EQ(admission.claim_for(wanted).aim, Claim::Aim::take);
  EXPECT_FALSE(admission.claim_for(wanted).is_sure);
}

TEST_F(AdmissionTest, ARetryIsNoLongerProvenOnceTheGatewayHearsOfAnotherHistory) {
  SpooledLease& lease = grant(0);
  grant(1);
  admission.spool.add_note({RecentReadings::note_key, false, {1}});
  admission.close(lease, Verdict::retired, now());
  SpooledLease& next = admission.open(0, 77, now());
  admission.add_to_pedigree(next, 0, 9);
  EXPECT_THAT(admission.spool.notes(RecentReadings::note_key), ::testing::Contains(Bytes{1}));
  admission.add_to_pedigree(next, 1, 2);
  EXPECT_EQ(admission.spool.notes(RecentReadings::note_key), std::vector<Bytes>(1));
}

TEST_F(AdmissionTest, NoRetryIsProvenAfterARestoreThatMayHaveUndoneALeaseThatIsGivenUp) {
  SpooledLease& left = grant(0);
  SpooledLease& kept = grant(1);
  ASSERT_EQ(offer("t.0", 99), "");
  ASSERT_EQ(offer("roof", 99), "");
  admission.spool.advance(left, {.passed_below = 100, .answered_below = 100});
  admission.close(left, std::nullopt, now());
  ASSERT_EQ(offer("roof", 99), "duplicate");
  ASSERT_EQ(last_refusals.count, 0);

  admission.add_to_pedigree(kept, 7, 2);
  offer("roof", 99);
  EXPECT_EQ(last_refusals.count, 1) << "the proofs do not say which lease they are of";
}

TEST_F(AdmissionTest, RetriesAreStillProvenAfterARestoreThatHasAllTheLeases) {
  SpooledLease& first = grant(0);
  SpooledLease& other = grant(1);
  ASSERT_EQ(offer("roof", 99), "");
  for (SpooledLease* lease : {&first, &other}) admission.add_to_pedigree(*lease, 7, 2);
  EXPECT_EQ(offer("roof", 99), "duplicate");
  EXPECT_EQ(last_refusals.count, 0);
}

TEST_F(AdmissionTest, TheApiAloneLetsNoGatewayServeUnderAWrongClock) {
  grant(0), grant(1);
  const auto hear_witness = [&](Micros error) {
    admission.sealer.note_witness_time(now().unix_time + error, now());
    admission.hear_witness({{0, 0}, {1, 0}}, now());
  };
  admission.ownership.doubt(now().steady);
  for (const Micros error : {-3600 * second, 3600 * second}) {
    hear_witness(error);
    EXPECT_EQ(admission.ownership.phase(), Phase::confirming) << error;
  }
  hear_witness(2 * second);
  EXPECT_EQ(admission.ownership.phase(), Phase::serving);

  admission.sealer.note_collector_time(now().unix_time + 3600 * second, now());
  admission.ownership.doubt(now().steady);
  hear_witness(3600 * second);
  EXPECT_EQ(admission.ownership.phase(), Phase::serving) << "it goes by the time that a grant has told it";
}

TEST_F(AdmissionTest, HeldValuesThatOutlastARestoreKeepTheirWills) {
  SpooledLease& forgotten = grant(0);
  for (const char* key : {"wills mqtt a:1 g", "sparkplug mqtt a:1 g"})
    admission.spool.add_note({key, false, {1}});
  admission.start_over(forgotten, 77, now());
  EXPECT_EQ(admission.spool.notes("wills mqtt a:1 g"), std::vector<Bytes>{{1}});
  EXPECT_EQ(admission.spool.notes("sparkplug mqtt a:1 g"), std::vector<Bytes>(1));
}

TEST_F(AdmissionTest, NotesOfSessionsAreRenamedForASuccessorWithAnotherAddress) {
  admission.spool.add_note({"sparkplug mqtt a:1 g", false, {1}});
  admission.spool.add_note({"mqtt same:1 g", false, {2}});
  admission.spool.add_note({"of no session", false, Bytes(100)});
  BequeathedNotes::of(admission.spool, {"mqtt a:1 g", "mqtt same:1 g"})
      .store_in(admission.spool, {"mqtt same:1 g", "mqtt b:2 g"});
  const std::map<std::string, std::vector<Bytes>> expected{{"sparkplug mqtt b:2 g", {{1}}},
                                                           {"mqtt same:1 g", {{2}}}};
  EXPECT_EQ(reopened().all_notes(), expected);
}

}  // namespace
}  // namespace grove::gateway
