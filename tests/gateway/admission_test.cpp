#include "clients/gateway/leases/admission.h"

#include <gmock/gmock.h>

#include "campus/two_floors.h"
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
  std::string offer(std::string_view sensor, Micros time_s) {
    Batch batch(table, now().unix_time);
    batch.add({sensor, "value", "1", calendar.origin_unix + time_s * second});
    lines.clear();
    admission.admit(batch, now());
    const std::size_t start = lines.find("refused:");
    return lines.empty() ? "" : lines.substr(start + 8, lines.find('"', start) - start - 8);
  }

  Micros now_s = 100;
  const std::shared_ptr<const Campus> campus = std::make_shared<const Campus>(parse_campus(two_floors));
  const std::vector<SensorId> sensors = {0, 1, 2, 3, 4};
  const SensorTable table{*campus, sensors};
  testing::MemorySpoolDisk disk;
  std::string lines;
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

TEST_F(AdmissionTest, ASegmentThatARivalKeepsIsRefusedOnceItHasHadTimeToYield) {
  hear(1, Ownership::Answer::rival);
  grant(0);
  EXPECT_FALSE(admission.has_room(now()));
  now_s += 21;
  hear(0);
  EXPECT_TRUE(admission.has_room(now()));
  EXPECT_EQ(offer("roof", 100), "held");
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

TEST_F(AdmissionTest, LetsGoOfASensorThatHasLeftBeforeItAsksForOneThatHasCome) {
  admission.serve(campus, std::span(sensors).first(4), now());
  SpooledLease& lease = grant(0);
  auto swapped = std::make_shared<Campus>(*campus);
  for (const auto& [sensor, segment] : {std::pair<SensorId, SegmentId>{0, 1}, {4, 0}}) {
    swapped->sensors.push_back(campus->sensors[sensor]);
    swapped->sensors.back().segment = segment;
    swapped->sensors.back().added_in = swapped->sensors[sensor].retired_in = 2;
  }
  begin_renewal(lease);
  EXPECT_EQ(offer("t.0", 60), "");
  admission.serve(swapped, std::vector<SensorId>{1, 2, 3, 6}, now());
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
  admission.bind(admission.open(0, 1, now()), {calendar, {0, 0, 0, 0}, 0, {}, {}, runs}, now());
  hear(0);
  EXPECT_EQ(offer("t.0", 60), "unknown_sensor");
  EXPECT_EQ(offer("t.1", 60), "");
}

TEST_F(AdmissionTest, ARewindRenumbersSupplementsAndKeepsThoseOfClosedRoundsInTheFile) {
  SpooledLease& lease = grant(0);
  grant(1);
  admission.spool.advance(lease, {.passed_below = 60, .answered_below = 60, .answered_supplements = 9});
  offer("t.0", 20), offer("t.0", 40);
  admission.rewind(lease, {.sealed_below = 30, .answered_below = 35, .answered_supplements = 4});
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
  admission.spool.add_note({"optional", false, Bytes(100)});
  std::vector<std::string> left_behind;
  BequeathedNotes::of(admission.spool, {"mqtt a:1 g", "mqtt same:1 g"}, 99, left_behind)
      .store_in(admission.spool, {"mqtt same:1 g", "mqtt b:2 g"});
  const std::map<std::string, std::vector<Bytes>> expected{{"sparkplug mqtt b:2 g", {{1}}},
                                                           {"mqtt same:1 g", {{2}}}};
  EXPECT_EQ(reopened().all_notes(), expected);
  EXPECT_THAT(left_behind, ::testing::IsEmpty());
}

}  // namespace
}  // namespace grove::gateway
