#include <gtest/gtest.h>

#include "fuzz/mutation.h"
#include "store/memory_folder.h"
#include "store/model.h"
#include "support/partials.h"

namespace grove::store {
namespace {

TEST(PartialCells, PutsEachRecordAndItsExtremesInItsSeriesAndRound) {
  Partial partial{
      {10, 12}, make_cover(testing::sensor_range(0, 3), 3, {{2, 1, 99, true}, {5, 1, 99}, {6, 1, 99, true}})};
  pack_records(partial, [](std::size_t index, std::uint32_t offset) {
    const std::uint64_t value = 10 * index + offset;
    return value == 0 ? Record{} : Record{1, value, value * value};
  });
  partial.extremes = {{}, Extremes::of(1, 0), Extremes::of(20, 2), Extremes::of(21, 2)};
  MemoryFolder folder;
  Store store(folder);
  ASSERT_TRUE(store.append({1}, [&](Batch& batch) { batch.add(partial); }));

  Table table;
  read_rounds(store.snapshot(), Columns::each_of({{2, 5, 6}}), {{partial.rounds}}, table);
  EXPECT_EQ(table.cells.sums,
            (std::vector<Sums>{
                {}, {10, 100, 0, 1}, {20, 400, 0, 1}, {1, 1, 0, 1}, {11, 121, 0, 1}, {21, 441, 0, 1}}));
  EXPECT_EQ(
      table.cells.extremes,
      (std::vector<Extremes>{{}, {}, Extremes::of(20, 2), Extremes::of(1, 0), {}, Extremes::of(21, 2)}));
}

// Of every kind: narrow and wide, with and without extremes and bands.
std::vector<CoverSeries> some_series(sim::Random& random) {
  std::vector<CoverSeries> all{{0, 1, 1},
                               {1, 24, 16'500, true},
                               {2, 300, 100, false, 3},
                               {4, 2, max_steps, true, 2},
                               {7, 70'000, 500'000, true, 255}};
  std::erase_if(all, [&](const CoverSeries& one) { return one.series != 1 && random.one_in(3); });
  return all;
}

// Also adds its readings to `expected`, which has a row of `columns` cells for each round.
Partial random_partial(RoundRange rounds, sim::Random& random, Cells& expected, std::size_t columns) {
  Partial partial{rounds, make_cover(testing::sensor_range(0, 1), 1, some_series(random))};
  const std::uint64_t gap = random.pick({1, 1, 2, 12});
  pack_records(partial, [&](std::size_t index, std::uint32_t offset) {
    const CoverSeries& series = partial.cover->series[index];
    const std::uint32_t count = random.one_in(gap) ? 1 + random.below(series.count) : 0;
    const std::uint64_t value = random.pick<std::uint64_t>({0, series.steps, random.below(series.steps)});
    const Record record{count, Uint128{value} * count, Uint128{value} * value * count};
    const Extremes extremes =
        count != 0 && series.has_extremes ? Extremes::of(value, random.below(9)) : Extremes{};
    std::vector<std::uint64_t> bands(series.band_count);
    if (!bands.empty()) bands[value % bands.size()] = count;
    if (series.has_extremes) partial.extremes.push_back(extremes);
    partial.band_counts.insert(partial.band_counts.end(), bands.begin(), bands.end());
    expected.add((rounds.first + offset) * columns + series.series,
                 {{record.sum, record.sum_squares, 0, count}, extremes, bands});
    // A faulty sender may give sums without a reading, or bits above their fields.
    const RecordShape shape = partial.cover->shapes[index];
    if (random.one_in(50))
      return Record{count, record.sum | Uint128{1} << shape.sum_bits, record.sum_squares};
    if (random.one_in(50))
      return Record{count, record.sum, record.sum_squares | Uint128{1} << shape.square_bits};
    return count == 0 && random.one_in(9) ? Record{0, 1, 1} : record;
  });
  return partial;
}

void expect_same(const Cell& found, const Cell& expected) {
  EXPECT_EQ(found.sums, expected.sums);
  EXPECT_EQ(found.extremes, expected.extremes);
  const auto all_bands = [](const Cell& cell) {
    std::vector<std::uint64_t> bands(cell.bands.begin(), cell.bands.end());
    bands.resize(max_bands);
    return bands;
  };
  EXPECT_EQ(all_bands(found), all_bands(expected));
}

void expect_rows(const Table& table, const Cells& by_round) {
  for (std::size_t row = 0; row < table.rows.size() && !::testing::Test::HasFailure(); ++row) {
    Cells totals;
    totals.resize(table.column_count);
    for (std::size_t column = 0; column < table.column_count; ++column) {
      for (Round round = table.rows[row].first; round < table.rows[row].end; ++round)
        totals.add(column, by_round[round * table.column_count + column]);
      expect_same(table.at(row, column), totals[column]);
    }
  }
}

void expect_answers(const Snapshot& snapshot, const Cells& by_round, std::size_t columns,
                    sim::Random& random) {
  const Round end = by_round.size() / columns;
  std::vector<RoundRange> ranges;
  for (Round first = random.below(9); first < end; first = ranges.back().end + random.pick({0, 0, 1, 40}))
    ranges.push_back({first, std::min<Round>(end, first + random.pick({1, 7, 60, 500}))});
  Table table;
  read_rounds(snapshot, Columns::first(columns), ranges, table);
  expect_rows(table, by_round);
  read_windows(snapshot, Columns::first(columns), ranges, table);
  expect_rows(table, by_round);
  read_windows(snapshot, Columns::each_of({{all_series}}), ranges, table);

  for (std::size_t row = 0; row < ranges.size(); ++row) {
    const SeriesId series = random.below(columns);
    RoundSet occupied;
    std::uint64_t readings = 0;
    for (Round round = ranges[row].first; round < ranges[row].end; ++round) {
      if (by_round.sums[round * columns + series].count != 0) occupied.add({round, round + 1});
      for (std::size_t column = 0; column < columns; ++column)
        readings += by_round.sums[round * columns + column].count;
    }
    EXPECT_EQ(table.at(row, 0).sums.count, readings);
    EXPECT_EQ(snapshot.occupied(ranges[row], end, series), occupied);
    EXPECT_EQ(snapshot.first_occupied(ranges[row], series).value_or(end),
              occupied.empty() ? end : occupied.ranges().front().first);
    EXPECT_EQ(snapshot.last_occupied(ranges[row], series).value_or(end),
              occupied.empty() ? end : occupied.end() - 1);
  }
}

TEST(PartialCells, OfAnyKindAndOrderAddUpInTailsAndInBlocks) {
  constexpr std::size_t columns = 8;
  constexpr Round end = 700;
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(20) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    const RoundClock clock{random.between(0, day), random.pick<Micros>({10 * millisecond, second, 2 * hour})};
    MemoryFolder folder;
    Store store(folder, {.chunk_cells = random.pick<std::size_t>({4, 64}),
                         .tail_bytes = random.pick<std::size_t>({100'000, 128 << 20})});
    Cells expected;
    expected.resize(end * columns);
    std::pair earlier(store.snapshot(), expected);
    for (LogIndex index = 1; index <= 60; ++index) {
      const Round first = random.one_in(3) ? random.below(end) : index * 11;
      const RoundRange rounds{first, std::min<Round>(end, first + random.pick({1, 1, 11, 11, 300}))};
      const Partial partial = random_partial(rounds, random, expected, columns);
      ASSERT_TRUE(store.append({index, 0, clock}, [&](Batch& batch) { batch.add(partial); }));
      if (index == 30) earlier = {store.snapshot(), expected};
      settle(store);
    }
    expect_answers(store.snapshot(), expected, columns, random);
    store.seal();
    settle(store);
    expect_answers(store.snapshot(), expected, columns, random);
    expect_answers(earlier.first, earlier.second, columns, random);
  }
}

}  // namespace
}  // namespace grove::store
