#include "results/disk_estimate.h"

#include "results/two_floors.h"

namespace grove {
namespace {

struct Shape {
  int sensors_on_floor_2;
  std::string_view metric;
  unsigned skipped_percent;
};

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
  logged.store().keep_up();
  double bytes = 0;
  for (const store::BlockInfo& block : logged.view().snapshot->manifest().blocks)
    bytes += static_cast<double>(block.bytes);
  const DiskEstimate estimate = estimate_disk(campus);
  const double share =
      bytes / ((shape.skipped_percent == 0 ? estimate.tidy : estimate.untidy) / 86'400 * rounds);
  EXPECT_LT(share, 1);
  EXPECT_GT(share, shape.skipped_percent == 0 ? 0.7 : 0.2);
}

INSTANTIATE_TEST_SUITE_P(Shapes, PlannedDisk,
                         testing::Values(Shape{1, plain_metric, 0}, Shape{200, plain_metric, 0},
                                         Shape{20, metric_with_extremes, 0},
                                         Shape{1, metric_with_extremes, 30}, Shape{200, plain_metric, 20},
                                         Shape{200, plain_metric, 50}));

}  // namespace
}  // namespace grove
