#include "clients/gateway/leases/admission.h"

#include <gmock/gmock.h>

#include "campus/two_floors.h"
#include "support/memory_spool_disk.h"

namespace grove::gateway {
namespace {

constexpr RoundClock calendar{1'800'000'000 * second, second};

class AdmissionTest : public ::testing::Test {
 protected:
  AdmissionTest() { admission.serve(campus, sensors, now()); }

  Instant now() const { return {now_s * second, calendar.origin_unix + now_s * second}; }

  SpooledLease& grant(SegmentId segment, Round start = 0, bool took_over = false) {
    SpooledLease& lease =
        admission.spool.set_terms({segment, 1 + segment, campus->segments[segment].sensors});
    admission.duty(segment).is_standby = took_over;
    admission.bind(lease, {calendar, std::vector<Round>(lease.terms().sensors.size(), start)}, now());
    hear(segment);
    return lease;
  }

  void hear(SegmentId segment) { admission.duty(segment).heard_at = now().steady; }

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
  EXPECT_FALSE(admission.can_admit(now())) << "the other segment is about to be granted";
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
  admission.spool.advance(lease, {.passed_below = 60, .sealed_below = 55});
  EXPECT_EQ(offer("t.0", 50), "duplicate");
  EXPECT_EQ(offer("t.1", 50), "late");
  EXPECT_EQ(offer("t.0", 55), "");
  EXPECT_EQ(offer("t.0", 55), "duplicate");
  EXPECT_EQ(lease.supplements().size(), 1);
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

TEST_F(AdmissionTest, AStandbyWaitsForTheRestOfAHandover) {
  admission.duty(1).is_standby = true;
  grant(0, 0, true);
  EXPECT_FALSE(admission.has_room(now()));
  now_s += 11;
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
  EXPECT_FALSE(admission.can_admit(now()));
}

}  // namespace
}  // namespace grove::gateway
