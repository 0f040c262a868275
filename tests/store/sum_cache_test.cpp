#include "store/sum_cache.h"

#include <gtest/gtest.h>

#include "base/cancellation.h"
#include "store/block_sums.h"
#include "store/memory_folder.h"
#include "store/model.h"

namespace grove::store {
namespace {

constexpr SeriesId series_count = BlockSums::min_cached_series + 4;
constexpr Round round_count = 400;
constexpr std::size_t cell_bytes = sizeof(Sums) + sizeof(Extremes) + 2 * sizeof(std::uint64_t);

// Some of its series have gaps, extremes or bands.
struct ManySeries {
  ManySeries() {
    for (Round first = 0; first < round_count; first += 100) deliver({first, first + 100});
  }

  void deliver(RoundRange rounds) {
    ++entry.index;
    ASSERT_TRUE(store.append(entry, [&](Batch& batch) {
      for (SeriesId id = 0; id < series_count; ++id) {
        for (Round round = rounds.first; round < rounds.end; round += id % 3 == 0 ? 1 + random.below(3) : 1) {
          const std::uint64_t value = random.below(1000);
          const std::array<std::uint64_t, 2> bands{value % 2, 1 - value % 2};
          Cell cell{{value, value * value, 0, 1}};
          if (id % 5 == 0) cell.extremes = Extremes::of(value, id);
          if (id % 7 == 0) cell.bands = bands;
          batch.add(id, round, cell);
          cells[id].add(round, cell);
        }
      }
    }));
    settle(store);
  }

  // Returns the bytes that it read from blocks.
  std::uint64_t check(const Columns& columns, const std::vector<RoundRange>& windows, const Reuse& reuse) {
    folder.bytes_read = 0;
    Table table;
    read_windows(store.snapshot(), columns, windows, table, uninterrupted, reuse);
    Cells expected;
    expected.resize(table.cells.size());
    for (std::size_t row = 0; row < windows.size(); ++row) {
      for (const auto [series, column] : columns.members())
        expected.add(row * columns.count() + column, cells[series].by_round, windows[row].first,
                     windows[row].end);
    }
    for (Cells* each : {&expected, &table.cells}) {
      each->make_room_for_bands(2);
      each->extremes.resize(each->size());
    }
    EXPECT_TRUE(table.cells.sums == expected.sums && table.cells.extremes == expected.extremes &&
                table.cells.bands == expected.bands);
    return folder.bytes_read;
  }

  struct Known {
    Known() { by_round.resize(round_count); }
    void add(Round round, const Cell& cell) { by_round.add(round, cell); }

    Cells by_round;
  };

  sim::Random random{1};
  std::vector<Known> cells{series_count};
  Entry entry{.clock = {0, second}};
  MemoryFolder folder;
  Store store{folder,
              {.chunk_cells = 64, .tail_bytes = 1, .partition_cells = 1 << 16, .min_partition_time = 0}};
};

// All series but one, by their remainders.
Columns grouped(std::uint32_t count, SeriesId left_out = series_count) {
  std::vector<Columns::Member> members;
  for (SeriesId id = 0; id < series_count; ++id) {
    if (id != left_out) members.push_back({id, id % count});
  }
  return {members, count};
}

TEST(SumCache, ChangesNoAnswerThroughLateReadingsAndMergesAndKeepsToItsSize) {
  for (const std::size_t max_bytes : {10'000, 300'000, 100'000'000}) {
    ManySeries many;
    SumCache cache(max_bytes);
    sim::Random random(max_bytes);
    for (int query = 0; query < 300 && !HasFailure(); ++query) {
      if (random.one_in(20)) many.deliver({random.pick<Round>({0, 55, 290}), 300});
      const Round length = random.pick<Round>({1, 1, 7, 60, 120, 300});
      std::vector<RoundRange> windows;
      for (Round first = random.pick<Round>({0, 3, 60, 97}); first + length <= round_count; first += length) {
        if (!random.one_in(10)) windows.push_back({first, first + length});
        if (random.one_in(4)) break;
      }
      many.check(grouped(random.pick<std::uint32_t>({1, 10, series_count}), random.pick<SeriesId>({0, 1})),
                 windows, {&cache, cell_bytes, 0, random.pick<std::size_t>({0, 5, 1000})});
      ASSERT_LE(cache.bytes(), max_bytes);
    }
  }
}

TEST(SumCache, ServesOnlyTheSameSeriesAndUntilItIsToldToForget) {
  ManySeries many;
  SumCache cache(1 << 20);
  const std::vector<RoundRange> window{{7, 333}};
  const std::uint64_t bytes = many.check(grouped(10), window, {&cache, cell_bytes});
  EXPECT_GT(bytes, 0);
  EXPECT_EQ(many.check(grouped(10), window, {&cache, cell_bytes}), 0);
  EXPECT_GT(many.check(grouped(10, 3), window, {&cache, cell_bytes}), bytes * 9 / 10);
  EXPECT_EQ(many.check(grouped(10), window, {&cache, cell_bytes, cache.clock()}), bytes);
}

TEST(SumCache, AWindowThatMovesOnReadsOnlyItsNewEnds) {
  ManySeries many;
  SumCache cache(1 << 20);
  many.check(grouped(10), {{60, 300}}, {&cache, cell_bytes});
  EXPECT_EQ(many.check(grouped(10), {{60, 301}}, {&cache, cell_bytes}),
            many.check(grouped(10), {{300, 301}}, {}));
}

TEST(SumCache, TheFirstPageOfAnExportReadsForTheNextOnes) {
  ManySeries many;
  SumCache cache(1 << 22);
  const Columns each = Columns::first(series_count);
  EXPECT_GT(many.check(each, {{10, 11}}, {&cache, cell_bytes, 0, 30}), 0);
  for (Round round = 11; round <= 40; ++round)
    EXPECT_EQ(many.check(each, {{round, round + 1}}, {&cache, cell_bytes, 0, 40 - round}), 0);
}

TEST(SumCache, KeepsNothingOfAQueryThatWasCancelled) {
  ManySeries many;
  SumCache cache(1 << 20);
  const std::vector<RoundRange> window{{60, 120}};
  int steps = 0;
  const auto cancel = [&] {
    if (++steps == 100) throw Cancelled();
  };
  Table table;
  EXPECT_THROW(read_windows(many.store.snapshot(), grouped(10), window, table, cancel, {&cache, cell_bytes}),
               Cancelled);
  EXPECT_EQ(cache.bytes(), 0);
  many.check(grouped(10), window, {&cache, cell_bytes});
}

}  // namespace
}  // namespace grove::store
