#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "protocol/collector/outlier_watch.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// One series, with rounds of a second.
class Floor {
 public:
  Floor(std::size_t sensors, double min, double max, double resolution)
      : min_(min),
        resolution_(resolution),
        campus_(std::make_shared<Campus>(parse_campus(fmt::format(
            R"({{"round_ms": 1000, "name": "c", "collector": "c", "relays": ["r"], "group_by": [],
               "links": [{{"a": "c", "b": "r", "mbps": 1}}],
               "metrics": [{{"name": "m", "unit": "", "min": {}, "max": {}, "resolution": {}}}],
               "segments": [{{"name": "s", "relays": ["r"], "mbps": 1,
                              "sensors": [{{"name": "t", "metric": "m", "count": {}}}]}}]}})",
            min, max, resolution, sensors)))) {}

  // The first sensors read these values. Returns the outliers.
  std::vector<SensorId> at(Round round, const std::vector<double>& values) {
    const Micros now = static_cast<Micros>(round) * second;
    SampleNews news;
    for (SensorId sensor = 0; sensor < values.size(); ++sensor) {
      news.samples.push_back(
          {sensor, round, static_cast<std::uint64_t>(std::llround((values[sensor] - min_) / resolution_))});
    }
    board_.post(news, campus_->sensors.size(), now);
    watch_.advance(PreparedCampus(campus_), board_, now);
    std::vector<SensorId> named;
    for (const Outlier& outlier : watch_.outliers()) named.push_back(outlier.latest.sensor);
    return named;
  }
  std::vector<SensorId> after_minutes_of(const std::vector<double>& values) {
    at(0, values);
    return at(120, values);
  }

 private:
  double min_;
  double resolution_;
  std::shared_ptr<const Campus> campus_;
  SampleBoard board_;
  OutlierWatch watch_;
};

Floor rooms(std::size_t sensors) { return {sensors, -40, 125, 0.01}; }

TEST(Outliers, ASensorIsNamedAfterMinutesAndUntilItIsMended) {
  Floor floor = rooms(4);
  EXPECT_THAT(floor.at(0, {21, 21.3, 33, 20.8}), IsEmpty());
  EXPECT_THAT(floor.at(119, {21, 21.3, 33, 20.8}), IsEmpty());
  EXPECT_THAT(floor.at(120, {21, 21.3, 33, 20.8}), ElementsAre(2));
  EXPECT_THAT(floor.at(125, {21, 21.3, 21, 20.8}), IsEmpty());
  EXPECT_THAT(floor.at(130, {21, 21.3, 33, 20.8}), IsEmpty());
}

TEST(Outliers, OneReadingIsNotEnoughHoweverLongItStands) {
  Floor floor = rooms(4);
  floor.at(0, {21, 21, 21, 33});
  EXPECT_THAT(floor.at(900, {21, 21, 21}), IsEmpty());
  EXPECT_THAT(floor.at(901, {21, 21, 21, 33}), ElementsAre(3));
  EXPECT_THAT(floor.at(9000, {21, 21, 21}), IsEmpty());
}

TEST(Outliers, SeveralDoNotHideEachOther) {
  EXPECT_THAT(rooms(7).after_minutes_of({21, 70, 22, 72, 20.5, 21.5, -10}), ElementsAre(3, 1, 6));
}

TEST(Outliers, AnyScaleWillDo) {
  EXPECT_THAT(Floor(3, 200, 400, 0.1).after_minutes_of({294, 306, 294}), ElementsAre(1));
  EXPECT_THAT(Floor(4, 0, 1e9, 1).after_minutes_of({3000, 3100, 3, 2950}), ElementsAre(2));
}

TEST(Outliers, OrdinaryDifferencesAreNone) {
  EXPECT_THAT(rooms(4).after_minutes_of({21, 21, 21, 23}), IsEmpty());
  EXPECT_THAT(rooms(2).after_minutes_of({21, 70}), IsEmpty());
  EXPECT_THAT(Floor(4, 0, 1, 1).after_minutes_of({0, 0, 0, 1}), IsEmpty());
  std::mt19937 random(1);
  std::vector<double> values(3000);
  for (double& value : values) value = std::normal_distribution(21.0, 2.0)(random);
  EXPECT_THAT(rooms(values.size()).after_minutes_of(values), IsEmpty());
}

TEST(SampleBoard, ARoundFromAWrongClockDoesNotStayForEver) {
  SampleBoard board;
  board.post({{{0, 1'000'000, 1}}}, 1, 0);
  board.post({{{0, 5, 2}}}, 1, 5 * second);
  EXPECT_EQ(board.of(0).steps, 1);
  board.post({{{0, 65, 2}}}, 1, 65 * second);
  EXPECT_EQ(board.of(0).steps, 2);
}

TEST(SampleBoard, AReplicaThatJoinsLateGetsAllOfIt) {
  constexpr SensorId count = 10'000;
  SampleBoard leader;
  SampleBoard follower;
  for (SensorId sensor = 0; sensor < count; ++sensor) leader.post({{{sensor, 7, sensor}}}, count, 0);
  leader.next_part();
  for (int part = 0; part < 3; ++part) follower.copy(leader.next_part(), count, 0);
  for (SensorId sensor = 1; sensor < count; ++sensor) ASSERT_EQ(follower.of(sensor).steps, sensor);
}

}  // namespace
}  // namespace grove
