#include "lab/load/readings.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "lab/generate/generator.h"
#include "lab/load/recording.h"
#include "model/moments/source_sensor.h"

namespace grove::load {
namespace {

TEST(Readings, AreUniformOverTheWholeRangeAndSkipOneInAThousand) {
  const std::vector<LoadSensor> sensors = {{.id = 0, .steps = 3},
                                           {.id = 1, .series = 1, .steps = std::uint64_t{1} << 53}};
  Readings readings(sensors, {.seed = 5, .skip_share = 0.001}, 0);
  std::map<std::uint64_t, double> small;
  std::map<std::uint64_t, double> large_quarters;
  const std::span values = readings.values();
  for (Round round = 0; round < 400'000; ++round) {
    readings.make(round);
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
    Readings readings(sensors, {.seed = seed}, life);
    readings.make(9);
    return readings.values()[0];
  };
  EXPECT_EQ(value(1, 0), value(1, 0));
  EXPECT_NE(value(1, 0), value(2, 0));
  EXPECT_NE(value(1, 0), value(1, 1));
}

// Series of 1 to 20 sensors, whose ranges make sums of under and of over 64 bits.
std::vector<LoadSensor> uneven_sensors() {
  std::vector<LoadSensor> sensors;
  for (std::uint64_t series = 1; series <= 20; ++series) {
    for (std::uint64_t index = 0; index < series; ++index) {
      const auto id = static_cast<SensorId>(sensors.size());
      sensors.push_back({id, series, std::uint64_t{1} << (series * 53 / 20), id % 17 == 0});
    }
  }
  return sensors;
}

TEST(Readings, TheFingerprintIsThatOfTheValuesAddedOneByOne) {
  const std::vector<LoadSensor> sensors = uneven_sensors();
  for (const check::Values kind : {check::Values::uniform, check::Values::room}) {
    for (const double skip_share : {0.0, 0.05, 0.95}) {
      Readings readings(sensors, {.seed = 2, .values = kind, .skip_share = skip_share}, 0);
      double living = 0;
      double sent = 0;
      for (Round round = 0; round < 30'000; round += 37) {
        const check::Fingerprint made = readings.make(round);
        check::Fingerprint expected;
        for (const LoadSensor& sensor : sensors) {
          const std::uint64_t value = readings.values()[sensor.id];
          living += sensor.dead ? 0 : 1;
          if (value == no_reading) continue;
          ASSERT_TRUE(value <= sensor.steps && !sensor.dead);
          expected.add(round, sensor.series, {1, value, Uint128{value} * value});
          ++sent;
        }
        ASSERT_EQ(made, expected);
        ASSERT_EQ(readings.fingerprint_of(0, 100) += readings.fingerprint_of(100, sensors.size()), expected);
      }
      EXPECT_NEAR(sent / living, 1 - skip_share, 0.003);
    }
  }
}

std::vector<LoadSensor> alike(SensorId count, const LoadSensor& model) {
  std::vector sensors(count, model);
  for (SensorId id = 0; id < count; ++id) sensors[id].id = id;
  return sensors;
}

TEST(Readings, RoomValuesHaveALevelASwingAndFifteenStepsOfNoise) {
  const std::vector<LoadSensor> sensors = alike(200, {.steps = 10'000});
  Readings readings(sensors, {.seed = 4, .values = check::Values::room}, 0);
  std::vector<double> levels(sensors.size());
  std::set<std::uint64_t> of_one;
  std::set<std::int64_t> between_two;
  for (Round round = 0; round < 24'000; ++round) {
    readings.make(round);
    const std::span values = readings.values();
    for (SensorId id = 0; id < sensors.size(); ++id) levels[id] += static_cast<double>(values[id]) / 24'000;
    of_one.insert(values[0]);
    between_two.insert(static_cast<std::int64_t>(values[0] - values[1]));
  }
  EXPECT_NEAR(std::ranges::min(levels), 3610, 10.5);
  EXPECT_NEAR(std::ranges::max(levels), 3990, 10.5);
  EXPECT_EQ(*of_one.rbegin() - *of_one.begin(), 2 * (100 + 7));
  EXPECT_EQ(between_two.size(), 2 * 14 + 1);
}

TEST(Readings, AFilesSeriesGoForwardsAndThenBackwardsFromEachSensorsOwnPlace) {
  const std::string path = testing::TempDir() + "values-" + std::to_string(getpid()) + ".csv";
  std::ofstream(path) << "Sensor;Round;Value\r\nhot;0;900\r\na;1;0,5\r\na;0;-1\r\na;2;\r\na;3;2\r\n";
  const LoadOptions options{.values = check::Values::file, .recording = std::make_shared<Recording>(path)};
  std::filesystem::remove(path);
  const Metric metric{.name = "t", .min = {-1}, .resolution = {5, 1}, .steps = 100};
  const std::span traces = options.recording->traces_for(metric);
  const Trace expected{0, 3, 6, 6, 3, 0};
  ASSERT_THAT(std::vector(traces.begin(), traces.end()), testing::ElementsAre(expected));
  EXPECT_THROW(options.recording->traces_for({.name = "narrow", .resolution = {1}, .steps = 1}), UserError);

  const std::vector<LoadSensor> sensors = alike(60, {.steps = 100, .trace = traces[0]});
  Readings readings(sensors, options, 0);
  std::vector<Trace> seen(sensors.size());
  for (Round round = 1000; round < 1006; ++round) {
    readings.make(round);
    for (SensorId id = 0; id < sensors.size(); ++id) seen[id].push_back(readings.values()[id]);
  }
  std::set<Trace> rotations;
  for (Trace trace = expected; rotations.insert(trace).second;) std::ranges::rotate(trace, trace.begin() + 1);
  EXPECT_EQ(std::set(seen.begin(), seen.end()), rotations);
}

TEST(Lanes, AnUntidyLoadHasItsSharesOfDeadAndLateSensors) {
  const Campus campus = build_campus(generate_campus({.sensors = 40'000, .relays = 200, .seed = 1}));
  check::Census census;
  for (const Sensor& sensor : campus.sensors) census[sensor.name] = sensor.series;
  double dead = 0;
  double late = 0;
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    const std::vector<Lane> lanes =
        lanes_of(campus, census, segment, {.seed = 3, .dead_share = 0.01, .late_share = 0.005});
    EXPECT_EQ(lanes.front().lateness, 0);
    EXPECT_EQ(lanes.front().sensors.size() + lanes.size() - 1, campus.segments[segment].sensors.size());
    dead += std::ranges::count(lanes.front().sensors, true, &LoadSensor::dead);
    for (const Lane& lane : std::span(lanes).subspan(1)) {
      ++late;
      EXPECT_THAT(lane.lateness, testing::AllOf(testing::Ge(least_lateness), testing::Le(400 * millisecond)));
    }
    EXPECT_EQ(lanes_of(campus, census, segment, {.source_per_sensor = true}).size(),
              campus.segments[segment].sensors.size());
  }
  EXPECT_NEAR(dead, 400, 80);
  EXPECT_NEAR(late, 200, 60);
}

}  // namespace
}  // namespace grove::load
