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
  for (int trial = 0; trial < 400; ++trial) {
    Door singly(campus);
    Door by_runs(campus);
    for (Round post = 0; post < 8; ++post) {
      Batch batch(table, now.unix_time);
      Micros time = calendar.origin_unix + (static_cast<Micros>(random() % 280) - 20) * second;
      for (auto rounds = random() % (trial % 2 == 0 ? 70 : 4); rounds > 0; --rounds) {
        time += random() % 10 == 0 ? (static_cast<Micros>(random() % 9) - 4) * second / 2 : second;
        for (Slot slot = 0; slot < sensors.size(); ++slot) {
          if (random() % 20 != 0) batch.offers.push_back({slot, {random() % 2}, time});
          if (random() % 50 == 0) batch.end_hold(slot, time);
        }
      }
      if (batch.hold_ends.empty() && random() % 4 == 0) std::ranges::shuffle(batch.offers, random);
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

TEST(SensorRuns, AnyOrderOfFewSensorsAmongManyIsSorted) {
  const Campus campus = two_floors_with(calendar.period);
  const SensorTable table(campus, sensors);
  Batch batch(table, now.unix_time);
  batch.offers = {{900, {1}, 10}, {3, {2}, 30}, {900, {3}, 5}, {3, {4}, 20}};
  const SensorRuns runs(batch);
  ASSERT_EQ(runs.all().size(), 2);
  EXPECT_TRUE(std::ranges::equal(runs.all()[0].steps, std::array{2U, 4U}));
  EXPECT_TRUE(std::ranges::equal(runs.all()[1].steps, std::array{1U, 3U}));
}

TEST(SensorRuns, ARoundThatSharesAStripOutlastsARestartAndKeepsItsCells) {
  const Campus campus = two_floors_with(calendar.period);
  const SensorTable table(campus, sensors);
  Door door(campus);
  const auto post = [&](std::initializer_list<Slot> slots, std::uint64_t steps) {
    Batch batch(table, now.unix_time);
    for (const Slot slot : slots) batch.offers.push_back({slot, {steps + slot}, now.unix_time - second});
    return door.admission().admit(batch, now, SensorRuns(batch).all()).offers;
  };
  EXPECT_TRUE(post({0, 2, 3}, 10).empty());
  door.write();
  door.restart();
  EXPECT_EQ(post({0, 1, 2, 3}, 20), (std::vector<std::size_t>{0, 2, 3}));
  EXPECT_EQ(door.readings().front(), (CargoCells{{199, 0, 10}, {199, 1, 21}, {199, 2, 12}, {199, 3, 13}}));
}

}  // namespace
}  // namespace grove::gateway
