#include "model/moments/weighted_median.h"

#include <gtest/gtest.h>

#include <random>

namespace grove {
namespace {

TEST(WeightedMedian, IsTheHighestRoundThatMoreThanHalfOfTheSensorsHaveReached) {
  EXPECT_EQ(weighted_median({}), 0U);
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::vector<WeightedRound> rounds(1 + random() % 12);
    std::vector<Round> of_each_sensor;
    for (WeightedRound& each : rounds) {
      each = {random() % 8, 1 + random() % 5};
      of_each_sensor.insert(of_each_sensor.end(), each.sensors, each.round);
    }
    std::ranges::sort(of_each_sensor, std::greater());
    ASSERT_EQ(weighted_median(rounds), of_each_sensor[of_each_sensor.size() / 2]);
  }
}

}  // namespace
}  // namespace grove
