#include "clients/client/awaited_readings.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>

#include "model/moments/source_sensor.h"

namespace grove {
namespace {

using Readings = std::set<std::pair<Round, std::size_t>>;

TEST(AwaitedReadings, AnswersEachReadingOnceAndNoSkip) {
  std::mt19937 random(1);
  for (const std::size_t sensors : {1, 63, 64, 65, 200}) {
    std::vector<std::size_t> places(sensors);
    std::iota(places.begin(), places.end(), 0);
    AwaitedReadings awaited(places);
    Readings model;
    const auto answer = [&](RoundRange rounds, std::size_t first, std::size_t end) {
      Readings expected;
      std::erase_if(model, [&](const auto& reading) {
        const auto [round, sensor] = reading;
        return round >= rounds.first && round < rounds.end && sensor >= first && sensor < end &&
               expected.insert(reading).second;
      });
      Readings answered;
      awaited.answer(rounds, first, end, [&](Round round, std::span<const std::size_t> visited) {
        EXPECT_FALSE(visited.empty());
        for (const std::size_t sensor : visited) EXPECT_TRUE(answered.emplace(round, sensor).second);
      });
      EXPECT_EQ(answered, expected);
      EXPECT_EQ(awaited.empty(), model.empty());
    };
    for (Round round = 0; round < 300; round += 1 + random() % 5 / 3) {
      std::vector<std::uint64_t> row(sensors, no_reading);
      const bool is_full = random() % 4 != 0;
      for (std::size_t sensor = 0; sensor < sensors; ++sensor) {
        if (!is_full && random() % 3 == 0) continue;
        row[sensor] = random();
        model.emplace(round, sensor);
      }
      is_full ? awaited.add_full(round) : awaited.add(round, row);
      if (random() % 2 == 0) continue;
      if (random() % 2 == 0) answer({0, round - random() % (round + 1) % 3}, 0, sensors);
      const Round first_round = random() % (round + 1);
      const std::size_t first = random() % sensors;
      answer({first_round, first_round + random() % 20}, first, first + 1 + random() % (sensors - first));
    }
    answer({0, no_round}, 0, sensors);
  }
}

}  // namespace
}  // namespace grove
