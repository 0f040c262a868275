#include "gateway/payloads/sensor_runs.h"

#include <gtest/gtest.h>

#include <random>

#include "campus/two_floors.h"
#include "gateway/admission/admission.h"
#include "model/campus/campus_file.h"
#include "support/memory_spool_disk.h"

namespace grove::gateway {
namespace {

constexpr RoundClock calendar{1'800'000'000 * second, second};
constexpr Instant now{200 * second, calendar.origin_unix + 200 * second};
const std::vector<SensorId> sensors = {0, 1, 2, 3, 4};

struct Door {
  explicit Door(const std::shared_ptr<const Campus>& campus)
      : admission({}, disk, campus, [this](std::string_view text) { verdicts += text; }, now) {
    admission.serve(campus, sensors, now);
    for (const SegmentId segment : {0, 1}) {
      SpooledLease& lease = admission.open(segment, 1 + segment, now);
      admission.bind(lease, {calendar, std::vector<Round>(lease.terms().sensors.size(), 10 * segment)}, now);
      admission.ownership.hear(segment, Ownership::Answer::granted, now.steady);
    }
  }

  std::set<std::tuple<SegmentId, Round, std::uint32_t, std::uint64_t>> readings() const {
    std::set<std::tuple<SegmentId, Round, std::uint32_t, std::uint64_t>> all;
    for (const auto& [segment, lease] : admission.spool.leases()) {
      std::vector<HeldReading> held = lease.row_readings();
      std::ranges::copy(lease.supplements(), std::back_inserter(held));
      for (const HeldReading& one : held) all.emplace(segment, one.round, one.position, one.steps);
    }
    return all;
  }

  testing::MemorySpoolDisk disk;
  std::string verdicts;
  Admission admission;
};

TEST(SensorRuns, ChangeNoReadingAndNoVerdict) {
  Campus with_hold = parse_campus(two_floors);
  with_hold.sensors[1].hold = 5 * second;
  const auto campus = std::make_shared<const Campus>(with_hold);
  const SensorTable table(*campus, sensors);
  std::mt19937 random(::testing::UnitTest::GetInstance()->random_seed());
  std::size_t run_count = 0;
  for (int trial = 0; trial < 200; ++trial) {
    Door singly(campus);
    Door by_runs(campus);
    for (Round post = 0; post < 8; ++post) {
      Batch batch(table, now.unix_time);
      Micros time = calendar.origin_unix + (static_cast<Micros>(random() % 280) - 20) * second;
      for (auto rounds = random() % 70; rounds > 0; --rounds) {
        time += random() % 10 == 0 ? (static_cast<Micros>(random() % 9) - 4) * second / 2 : second;
        for (Slot slot = 0; slot < sensors.size(); ++slot) {
          if (random() % 20 != 0) batch.offers.push_back({slot, {random() % 2}, time});
          if (random() % 50 == 0) batch.end_hold(slot, time);
        }
      }
      const SensorRuns runs(batch);
      run_count += runs.all().size();
      ASSERT_TRUE(by_runs.admission.can_admit(batch, now, runs.all()));
      const Refusals expected = singly.admission.admit(batch, now);
      const Refusals refusals = by_runs.admission.admit(batch, now, runs.all());
      ASSERT_EQ(refusals.offers, expected.offers);
      ASSERT_EQ(refusals.first, expected.first);
      ASSERT_EQ(by_runs.verdicts, singly.verdicts);
      ASSERT_EQ(by_runs.readings(), singly.readings());
      const LeaseProgress progress{
          .passed_below = 30 + 10 * post, .sealed_below = 10 + 10 * post, .promised_below = 10};
      for (Door* door : {&singly, &by_runs})
        door->admission.spool.advance(*door->admission.spool.find(0), progress);
    }
  }
  EXPECT_GT(run_count, 5000);
}

}  // namespace
}  // namespace grove::gateway
