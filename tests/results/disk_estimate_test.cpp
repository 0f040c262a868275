#include "results/disk_estimate.h"

#include "results/two_floors.h"

namespace grove {
namespace {

struct Shape {
  int sensors_on_floor_2;
  std::string_view metric;
  unsigned skipped_percent;
};

// The rounds last a second.
double daily_bytes(LoggedCampus& logged, Round rounds) {
  logged.store().keep_up();
  const View view = logged.view();
  double bytes = 0;
  for (const store::BlockInfo& block : view.snapshot->manifest().blocks)
    bytes += static_cast<double>(block.bytes);
  return bytes / static_cast<double>(rounds) * 86'400;
}

class PlannedDisk : public testing::TestWithParam<Shape> {};

TEST_P(PlannedDisk, HoldsTheBlocksOfNoise) {
  constexpr Round rounds = 7200;
  const Shape shape = GetParam();
  const Campus campus = two_floors(shape.metric, shape.sensors_on_floor_2, R"("round_ms": 1000,)");
  LoggedCampus logged(campus, scratch_folder());
  logged.attach_all();
  std::mt19937 random(1);
  for (Round round = 0; round < rounds; ++round) {
    report_all(logged, {round, round + 1}, [&](SensorId id, Round) {
      return random() % 100 < shape.skipped_percent ? std::nullopt
                                                    : std::optional(random() % campus.metric_of(id).steps);
    });
  }
  const DiskEstimate estimate = estimate_disk(campus);
  const double share =
      daily_bytes(logged, rounds) / (shape.skipped_percent == 0 ? estimate.tidy : estimate.untidy);
  EXPECT_LT(share, 1);
  EXPECT_GT(share, shape.skipped_percent == 0 ? 0.7 : 0.2);
}

INSTANTIATE_TEST_SUITE_P(Shapes, PlannedDisk,
                         testing::Values(Shape{1, plain_metric, 0}, Shape{200, plain_metric, 0},
                                         Shape{20, metric_with_extremes, 0},
                                         Shape{1, metric_with_extremes, 30}, Shape{200, plain_metric, 20},
                                         Shape{200, plain_metric, 50}));

TEST(PlannedDiskOfManySeries, HoldsTheirBlocks) {
  constexpr Round rounds = 1800;
  std::string sensors;
  for (int room = 0; room < 300; ++room) {
    sensors += fmt::format(R"({0}{{"name": "x{1}", "metric": "t", "tags": {{"room": "{1}"}}}})",
                           room == 0 ? "" : ",", room);
  }
  const Campus campus = parse_campus(fmt::format(R"({{"round_ms": 1000, "metrics": [{{"name": "t", {}}}],
    "group_by": ["room"], "collector": "c", "relays": ["r"], "links": [{{"a": "r", "b": "c", "mbps": 10}}],
    "segments": [{{"name": "s", "relays": ["r"], "mbps": 10, "sensors": [{}]}}]}})",
                                                 plain_metric, sensors));
  LoggedCampus logged(campus, scratch_folder());
  logged.attach_all();
  std::mt19937 random(1);
  for (Round round = 0; round < rounds; round += 60)
    logged.report(0, {round, round + 60},
                  [&](SensorId, Round) { return random() % campus.metrics[0].steps; });
  const double share = daily_bytes(logged, rounds) / estimate_disk(campus).tidy;
  EXPECT_LT(share, 1);
  EXPECT_GT(share, 0.7);
}

// Floor 2's sensors are loggers that flush in turn, so each round's cell is in several flushes of the store.
TEST(PlannedDiskOfLateReadings, HoldsTheirBlocks) {
  constexpr Round rounds = 7200;
  constexpr Round period = 600;
  constexpr int loggers = 4;
  const Campus campus = two_floors(plain_metric, loggers, R"("round_ms": 1000,)");
  LoggedCampus logged(campus, scratch_folder());
  logged.attach(0);
  logged.attach_gateway(1);
  logged.commit({logged.supplement(1, 0, {})});
  std::mt19937 random(1);
  const auto noise = [&](SensorId, Round) { return random() % campus.metrics[0].steps; };
  std::array<Round, loggers> sent_below{};
  for (Round end = period / loggers, turn = 0; end <= rounds; end += period / loggers, ++turn) {
    logged.unix_time += period / loggers * second;
    logged.report(0, {end - period / loggers, end}, noise);
    logged.report(1, {end - period / loggers, end}, nothing);
    const SensorId logger = campus.segments[1].sensors[turn % loggers];
    for (Round& round = sent_below[turn % loggers]; round < end; ++round)
      logged.commit({logged.supplement(1, 0, {{logger, round, noise(logger, round)}})});
    logged.store().keep_up();
  }
  ASSERT_GT(total_of(logged.view(), {0, rounds})[1].count, loggers * (rounds - period));
  const double share = daily_bytes(logged, rounds) / estimate_disk(campus).untidy;
  EXPECT_LT(share, 1);
  EXPECT_GT(share, 0.2);
}

}  // namespace
}  // namespace grove
