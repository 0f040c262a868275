#include "store/ranking.h"

#include <gmock/gmock.h>

#include "store/memory_folder.h"
#include "store/store.h"

namespace grove::store {
namespace {

using testing::ElementsAre;
using By = RankOrder::By;

class Ranking : public testing::Test {
 protected:
  Ranking() {
    campus.metrics = {{.min = {-40, 0}, .resolution = {1, 0}, .steps = 165},
                      {.min = {0, 0}, .resolution = {5, 1}, .steps = 200},
                      {.min = {0, 0}, .resolution = {1, 0}, .steps = huge * 2}};
    campus.series = {{0}, {0}, {0}, {0}, {1}, {2}};
    add(0, 0, {60, 64});  // 20 and 24.
    add(1, 0, {50, 70});  // 10 and 30.
    store.seal();
    store.flush();
    add(2, 1, {62});      // 22.
    add(4, 1, {50, 51});  // 25 and 25.5.
    add(1, 2, {165});
    add(5, 0, {huge, huge + 2}, std::uint64_t{1} << 23);
    add(5, 1, {huge, huge + 2}, std::uint64_t{1} << 23);
  }

  void add(SeriesId series, Round round, std::initializer_list<Uint128> steps, std::uint64_t copies = 1) {
    ASSERT_TRUE(store.append({++index}, [&](Batch& batch) {
      for (const Uint128 value : steps)
        batch.add(series, round, {{value * copies, value * value * copies, 0, copies}});
    }));
  }

  std::vector<Ranked> top(const std::vector<std::vector<SeriesId>>& groups, RankOrder order,
                          std::size_t count, const std::vector<RoundRange>& windows = {{0, 2}}) {
    const std::vector<std::span<const SeriesId>> spans(groups.begin(), groups.end());
    return read_top(store.snapshot(), campus, spans, windows, order, count);
  }

  static constexpr std::uint64_t huge = std::uint64_t{1} << 52;
  const std::vector<std::vector<SeriesId>> singles{{0}, {1}, {2}, {3}, {4}};
  Campus campus;
  MemoryFolder folder;
  Store store{folder, {.tail_bytes = 10'000}};
  LogIndex index = 0;
};

TEST_F(Ranking, OrdersMeansInTheirUnitAndLeavesOutGroupsWithoutReadings) {
  EXPECT_THAT(top(singles, {}, 9),
              ElementsAre(Ranked{4, 25.25}, Ranked{0, 22}, Ranked{2, 22}, Ranked{1, 20}));
  EXPECT_THAT(top(singles, {.lowest_first = true}, 2), ElementsAre(Ranked{1, 20}, Ranked{0, 22}));
  EXPECT_THAT(top(singles, {}, 0), ElementsAre());
}

TEST_F(Ranking, OrdersVariances) {
  EXPECT_THAT(top(singles, {By::variance}, 3), ElementsAre(Ranked{1, 100}, Ranked{0, 4}, Ranked{4, 0.0625}));
}

TEST_F(Ranking, AddsUpDefinitionsOfAMetric) {
  EXPECT_THAT(top({{1, 3}, {}, {4, 0}}, {}, 3), ElementsAre(Ranked{2, 23.625}, Ranked{0, 20}));
}

TEST_F(Ranking, TakesOnlyTheWindows) {
  EXPECT_THAT(top(singles, {}, 9, {{0, 1}, {2, 3}}), ElementsAre(Ranked{1, 55}, Ranked{0, 22}));
}

TEST_F(Ranking, IsExactWhereSquaresPass128Bits) {
  EXPECT_THAT(top({{5}}, {By::variance}, 1), ElementsAre(Ranked{0, 1}));
}

}  // namespace
}  // namespace grove::store
