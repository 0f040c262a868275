#include "lab/load/readings.h"

#include <gmock/gmock.h>

#include "lab/generate/generator.h"
#include "model/moments/source_sensor.h"

namespace grove::load {
namespace {

TEST(Readings, AreUniformOverTheWholeRangeAndSkipOneInAThousand) {
  const std::vector<LoadSensor> sensors = {{.id = 0, .steps = 3}, {.id = 1, .steps = std::uint64_t{1} << 53}};
  const Readings readings({.seed = 5, .untidy = true}, 0);
  std::map<std::uint64_t, double> small;
  std::map<std::uint64_t, double> large_quarters;
  std::vector<std::uint64_t> values(2);
  for (Round round = 0; round < 400'000; ++round) {
    readings.fill(round, sensors, values);
    ++small[values[0]];
    ++large_quarters[values[1] == no_reading ? no_reading : values[1] >> 51];
  }
  using namespace testing;
  const auto quarter = DoubleNear(99'900, 1500);
  const auto expected = ElementsAre(Pair(0, quarter), Pair(1, quarter), Pair(2, quarter), Pair(3, quarter),
                                    Pair(no_reading, DoubleNear(400, 100)));
  EXPECT_THAT(small, expected);
  EXPECT_THAT(large_quarters, expected);
}

TEST(Readings, DependOnTheSeedAndTheLife) {
  const std::vector<LoadSensor> sensors = {{.steps = 1'000'000'000}};
  const auto value = [&](std::uint64_t seed, unsigned life) {
    std::uint64_t steps = 0;
    Readings({.seed = seed}, life).fill(9, sensors, {&steps, 1});
    return steps;
  };
  EXPECT_EQ(value(1, 0), value(1, 0));
  EXPECT_NE(value(1, 0), value(2, 0));
  EXPECT_NE(value(1, 0), value(1, 1));
}

TEST(Lanes, AnUntidyLoadHasItsSharesOfDeadAndLateSensors) {
  const Campus campus = build_campus(generate_campus({.sensors = 40'000, .relays = 200, .seed = 1}));
  check::Census census;
  for (const Sensor& sensor : campus.sensors) census[sensor.name] = sensor.series;
  double dead = 0;
  double late = 0;
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    const std::vector<Lane> lanes = lanes_of(campus, census, segment, {.seed = 3, .untidy = true});
    EXPECT_EQ(lanes.front().lateness, 0);
    EXPECT_EQ(lanes.front().sensors.size() + lanes.size() - 1, campus.segments[segment].sensors.size());
    dead += std::ranges::count(lanes.front().sensors, true, &LoadSensor::dead);
    for (const Lane& lane : std::span(lanes).subspan(1)) {
      ++late;
      EXPECT_THAT(lane.lateness, testing::AllOf(testing::Ge(least_lateness), testing::Le(most_lateness)));
    }
    EXPECT_EQ(lanes_of(campus, census, segment, {.source_per_sensor = true}).size(),
              campus.segments[segment].sensors.size());
  }
  EXPECT_NEAR(dead, 400, 80);
  EXPECT_NEAR(late, 200, 60);
}

}  // namespace
}  // namespace grove::load
