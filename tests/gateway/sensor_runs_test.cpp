#include "gateway/payloads/sensor_runs.h"

#include <gtest/gtest.h>

#include <random>

#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

constexpr RoundClock calendar{1'800'000'000 * second, second};
constexpr Instant now{200 * second, calendar.origin_unix + 200 * second};
const std::vector<SensorId> sensors = {0, 1, 2, 3, 4};

struct Door : GatewayRig {
  explicit Door(const Campus& campus) : GatewayRig({}, campus) {
    elapsed = 200 * second;
    testing::Holder earlier = collector.claim(1, 4, 5);
    collector.ask(earlier, {10, 10});
    settle(0), settle(1);
  }

  std::vector<CargoCells> readings() const {
    std::vector<CargoCells> all;
    spool().for_each_lease([&](const SpooledLease& lease) { all.push_back(readings_of(lease)); });
    return all;
  }
};

TEST(SensorRuns, ChangeNoReadingAndNoVerdict) {
  Campus campus = two_floors_with(calendar.period);
  campus.sensors[1].hold = 5 * second;
  const SensorTable table(campus, sensors);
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
      ASSERT_TRUE(by_runs.admission().can_admit(batch, now));
      const Refusals expected = singly.admission().admit(batch, now);
      const Refusals refusals = by_runs.admission().admit(batch, now, runs.all());
      ASSERT_EQ(refusals.offers, expected.offers);
      ASSERT_EQ(refusals.first, expected.first);
      ASSERT_EQ(by_runs.lines, singly.lines);
      ASSERT_EQ(by_runs.readings(), singly.readings());
      const LeaseProgress progress{
          .passed_below = 30 + 10 * post, .sealed_below = 10 + 10 * post, .promised_below = 10};
      for (Door* door : {&singly, &by_runs})
        door->spool().advance(door->spool().leases_in(0).front(), progress);
    }
  }
  EXPECT_GT(run_count, 5000);
}

}  // namespace
}  // namespace grove::gateway
