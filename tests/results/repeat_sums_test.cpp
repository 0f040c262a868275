#include "results/repeat_sums.h"

#include <gtest/gtest.h>

#include <random>

namespace grove {
namespace {

TEST(RepeatSums, EqualTheSumOfTheirReadings) {
  constexpr Round last = 40;
  constexpr std::uint64_t unit = std::uint64_t{1} << 50;
  Metric metric;
  metric.has_extremes = true;
  metric.band_edges = {unit, 3 * unit};
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    std::vector<Repeat> repeats(1 + random() % 20);
    store::Cells expected;
    expected.resize(last);
    store::Cells found = expected;
    for (Repeat& each : repeats) {
      const Round first = random() % (last - 10);
      each = {static_cast<SensorId>(random() % 50), {first, first + 1 + random() % 10}, random() % 5 * unit};
      std::array<std::uint64_t, 3> bands{};
      ++bands[each.steps < unit ? 0 : each.steps < 3 * unit ? 1 : 2];
      const store::Sums sums{each.steps, Uint128{each.steps} * each.steps, 0, 1};
      for (Round round = first; round < each.rounds.end; ++round)
        expected.add(round, {sums, Extremes::of(each.steps, each.sensor), bands});
    }
    for_each_stretch(repeats, metric, [&](RoundRange rounds, const store::Cell& cell) {
      for (Round round = rounds.first; round < rounds.end; ++round) found.add(round, cell);
    });
    ASSERT_EQ(found.sums, expected.sums) << seed;
    ASSERT_EQ(found.extremes, expected.extremes) << seed;
    ASSERT_EQ(found.bands, expected.bands) << seed;
  }
}

TEST(RepeatSums, ALongWindowCarries) {
  constexpr std::uint64_t times = std::uint64_t{3} << 30;
  const std::array<std::uint64_t, 2> bands{0, 1};
  store::Cells cells;
  cells.resize(1);
  add_times(cells, 0, {{Uint128{1} << 50, Uint128{1} << 100, 0, 1}, {}, bands}, times);
  EXPECT_EQ(cells.sums[0], (store::Sums{Uint128{3} << 80, 0, 12, times}));
  EXPECT_EQ(cells.bands, (std::vector<std::uint64_t>{0, times}));
}

}  // namespace
}  // namespace grove
