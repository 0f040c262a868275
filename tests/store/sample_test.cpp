#include <gtest/gtest.h>

#include "store/copy.h"
#include "store/memory_folder.h"
#include "store/model.h"

namespace grove::store {
namespace {

// The sample has these cells, so they must not change. Its series reach each predictor and each column.
constexpr RoundClock sample_clock{20'000 * day - 90 * second, 250 * millisecond};
constexpr Round sample_rounds = 720;
constexpr SeriesId sample_series = 10;

Cells sample_cells(SeriesId series) {
  std::mt19937_64 random(series);
  Cells cells;
  cells.resize(sample_rounds);
  std::uint64_t level = series == 9 ? std::uint64_t{1} << 52 : 100'000;
  for (Round round = 0; round < sample_rounds; round += series == 9 ? 1 + random() % 40 : 1) {
    level +=
        random() % (2 * series * series + 1) - series * series + (series % 3 == 2 ? round * series / 16 : 0);
    for (SensorId sensor = 0; sensor < (series == 1 ? 1 + round % 3 : 1); ++sensor) {
      const std::uint64_t value = level + random() % 40;
      const std::uint64_t copies = series == 9 ? 1 << 23 : 1;
      const std::array<std::uint64_t, 2> bands{value % 2, 1 - value % 2};
      const Sums sums{Uint128{value} * copies, Uint128{value} * value * copies, 0, copies};
      cells.add(round, series == 1 ? Cell{sums, Extremes::of(value, sensor), bands} : Cell{sums});
    }
  }
  return cells;
}

void expect_sample(const Snapshot& snapshot, SeriesId series, const std::vector<RoundRange>& windows) {
  const Cells cells = sample_cells(series);
  Cells expected;
  expected.resize(windows.size());
  for (std::size_t i = 0; i < windows.size(); ++i)
    expected.add(i, cells, windows[i].first, std::min(windows[i].end, sample_rounds));
  Table table;
  read_windows(snapshot, Columns({{series, 0}}, 1), windows, table);
  EXPECT_EQ(table.cells.sums, expected.sums);
  EXPECT_EQ(table.cells.extremes, expected.extremes);
  EXPECT_EQ(table.cells.bands, expected.bands);
}

TEST(StoredSample, Format1OpensWhole) {
  MemoryFolder folder;
  copy_store(*disk_folder(STORE_OF_FORMAT_1), folder);
  const Snapshot snapshot = Store(folder).snapshot();
  ASSERT_EQ(snapshot.applied(), sample_series);
  ASSERT_EQ(snapshot.kept_from(), 120);
  for (SeriesId series = 0; series < sample_series; ++series) {
    SCOPED_TRACE(series);
    for (const Round length : {1, 20, 240}) {
      std::vector<RoundRange> windows;
      for (Round first = 120; first < sample_rounds; first += length)
        windows.push_back({first, first + length});
      expect_sample(snapshot, series, windows);
    }
    expect_sample(snapshot, series, {{0, 120}, {360, 360 + 4 * 3600}});
    expect_sample(snapshot, series, {{0, 360}, {360, no_round}});
  }
}

// For a new format: run it with --gtest_also_run_disabled_tests in an empty folder.
TEST(StoredSample, DISABLED_Write) {
  const auto folder = disk_folder(".");
  Store store(*folder, {.chunk_cells = 100,
                        .page_bytes = 300,
                        .partition_cells = 512 * sample_series,
                        .min_partition_time = 0});
  for (SeriesId series = 0; series < sample_series; ++series) {
    const Cells cells = sample_cells(series);
    ASSERT_TRUE(store.append({series + 1, 0, sample_clock}, [&](Batch& batch) {
      for (Round round = 0; round < sample_rounds; ++round) batch.add(series, round, cells[round]);
    }));
  }
  store.seal();
  settle(store);
  store.expire({.rounds = 120});
}

}  // namespace
}  // namespace grove::store
