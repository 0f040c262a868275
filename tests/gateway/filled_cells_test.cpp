#include "gateway/spool/filled_cells.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace grove::gateway {
namespace {

TEST(FilledCells, AgreeWithASetThroughCheckpointsAndRestarts) {
  std::mt19937 random(::testing::UnitTest::GetInstance()->random_seed());
  constexpr std::uint32_t sensor_count = 200;
  FilledCells cells(sensor_count);
  std::set<std::pair<SensorId, Round>> model;
  for (int step = 1; step <= 3000; ++step) {
    const SensorId sensor = std::array<SensorId, 5>{0, 1, 63, 64, sensor_count - 1}.at(random() % 5);
    const Round first = random() % (8 * FilledCells::rounds_per_page);
    const RoundRange run{first, first + 1 + random() % (step < 100 ? 300 : 3)};
    const bool is_free = model.lower_bound({sensor, run.first}) == model.lower_bound({sensor, run.end});
    ASSERT_EQ(run.size() == 1 ? cells.fill(first, sensor) : !cells.any_filled(run, sensor), is_free);
    if (is_free) cells.fill_all(run, sensor);
    for (Round round = first; is_free && round < run.end; ++round) model.emplace(sensor, round);
    Round empty = first;
    while (model.contains({sensor, empty})) ++empty;
    ASSERT_EQ(cells.first_empty(first, sensor), empty);
    if (step % 10 != 0) continue;
    cells.pack_unused();
    if (step % 100 != 0) continue;
    Bytes snapshot;
    ByteWriter out(snapshot);
    std::exchange(cells, FilledCells(sensor_count)).save(out);
    ByteReader in(snapshot);
    cells.load(in);
  }
  for (const auto& [sensor, round] : model) ASSERT_TRUE(cells.is_filled(round, sensor));
}

TEST(FilledCells, ArePackedAndCountedWithoutASnapshot) {
  constexpr Round pages = 20;
  FilledCells cells(1);
  for (Round round = 0; round < pages * FilledCells::rounds_per_page; round += 16) cells.fill(round, 0);
  EXPECT_GE(cells.packed_bytes(), 2 * (pages - 2) * FilledCells::rounds_per_page / 16);
  EXPECT_TRUE(cells.is_filled(16, 0));
  cells.forget_below(pages * FilledCells::rounds_per_page);
  EXPECT_EQ(cells.packed_bytes(), 0);
}

// The bitmap has another form for each density.
TEST(FilledCells, SensorsOfAnyPeriodOutlastPacking) {
  constexpr std::uint32_t sensor_count = 200;
  for (Round period = 1; period <= 70; period += 3) {
    FilledCells cells(sensor_count);
    cells.fill_all({0, 9}, 0);
    for (std::uint32_t sensor = 0; sensor < sensor_count; ++sensor) {
      for (Round round = 0; round < FilledCells::rounds_per_page; round += period) cells.fill(round, sensor);
    }
    cells.pack_unused();
    cells.pack_unused();
    for (std::uint32_t sensor = 0; sensor < sensor_count; ++sensor) {
      for (Round round = 0; round < FilledCells::rounds_per_page; ++round)
        ASSERT_EQ(cells.is_filled(round, sensor), round % period == 0 || (sensor == 0 && round < 9))
            << "period " << period;
    }
  }
}

}  // namespace
}  // namespace grove::gateway
