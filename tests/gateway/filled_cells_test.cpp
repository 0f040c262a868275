#include "gateway/spool/filled_cells.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "support/memory_spool_disk.h"

namespace grove::gateway {
namespace {

TEST(FilledCells, AgreeWithASetThroughCheckpointsAndRestarts) {
  std::mt19937 random(::testing::UnitTest::GetInstance()->random_seed());
  testing::MemorySpoolDisk disk;
  FilledCells cells(disk, 1);
  std::set<std::pair<SensorId, Round>> model;
  for (int step = 1; step <= 3000; ++step) {
    const SensorId sensor = std::array<SensorId, 5>{0, 1, 63, 64, (1 << 22) - 1}.at(random() % 5);
    const Round first = random() % (8 * FilledCells::rounds_per_page);
    const RoundRange run{first, first + 1 + random() % (step < 100 ? 300 : 3)};
    const bool is_free = model.lower_bound({sensor, run.first}) == model.lower_bound({sensor, run.end});
    ASSERT_EQ(run.size() == 1 ? cells.fill(first, sensor) : cells.fill(run, sensor), is_free);
    for (Round round = first; is_free && round < run.end; ++round) model.emplace(sensor, round);
    Round empty = first;
    while (model.contains({sensor, empty})) ++empty;
    ASSERT_EQ(cells.first_empty(first, sensor), empty);
    if (step % 10 != 0) continue;
    SpoolWrite write;
    cells.add_to(write.checkpoint.emplace());
    disk.write(write);
    if (step % 100 == 0) cells = {disk, 1};
  }
  for (const auto& [sensor, round] : model) ASSERT_TRUE(cells.is_filled(round, sensor));
}

}  // namespace
}  // namespace grove::gateway
