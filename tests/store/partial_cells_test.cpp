#include "store/partial_cells.h"

#include <gtest/gtest.h>

#include "store/memory_folder.h"
#include "store/query.h"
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
  ASSERT_TRUE(store.append({1}, [&](Batch& batch) { add_partial(batch, partial); }));

  Table table;
  read_rounds(store.snapshot(), Columns::each_of({{2, 5, 6}}), {{partial.rounds}}, table);
  EXPECT_EQ(table.cells.sums,
            (std::vector<Sums>{
                {}, {10, 100, 0, 1}, {20, 400, 0, 1}, {1, 1, 0, 1}, {11, 121, 0, 1}, {21, 441, 0, 1}}));
  EXPECT_EQ(
      table.cells.extremes,
      (std::vector<Extremes>{{}, {}, Extremes::of(20, 2), Extremes::of(1, 0), {}, Extremes::of(21, 2)}));
}

}  // namespace
}  // namespace grove::store
