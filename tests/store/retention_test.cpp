#include <gtest/gtest.h>

#include "store/memory_folder.h"
#include "store/query.h"
#include "store/store.h"

namespace grove::store {
namespace {

TEST(Store, ANewRetentionFreesTheBlocksThatWereCutForNone) {
  MemoryFolder folder;
  Store store(folder);
  ASSERT_TRUE(
      store.append({.index = 2, .unix_time = hour, .clock = {0, second}, .present = 3600}, [](Batch& batch) {
        for (Round round = 0; round < 3600; ++round) batch.add(0, round, {.sums = {.count = 1}});
      }));
  store.seal();
  store.flush();
  store.expire({.rounds = 3540}, {.rounds = minute});
  EXPECT_EQ(store.snapshot().blocks_in(0, {0, 3600}).size(), 1);
  store.expire({.rounds = 3600}, {.rounds = minute});
  EXPECT_EQ(store.snapshot().blocks_in(0, {0, 3600}).size(), 0);
  EXPECT_EQ(store.snapshot().blocks_in(1, {0, 60}).size(), 1);
}

TEST(Store, RangesEndAtASeamUntilItsHourIsDropped) {
  for (const Micros period : {100 * millisecond, second, 7 * second}) {
    const Round end = 4 * hour / period;
    const Round seam = end / 3 + 7;
    MemoryFolder folder;
    std::optional<Store> store(folder);
    const auto add = [&](LogIndex index, RoundRange rounds) {
      ASSERT_TRUE(store->append({index, hour, {1234, period}, {minute, minute}, end}, [&](Batch& batch) {
        for (Round round = rounds.first; round < rounds.end; ++round)
          batch.add(0, round, {.sums = {.count = 1}});
      }));
      store->seal();
      store->flush();
    };
    const auto count = [&](RoundRange rounds) {
      while (store->compact()) continue;
      store.emplace(folder);
      return read_total(store->snapshot(), Columns::first(1), {&rounds, 1}).sums[0].count;
    };
    add(1, {0, end});
    store->expire({.rounds = 2 * end, .minutes = 2 * end}, {minute, minute}, {&seam, 1});
    add(2, {seam - 2, seam + 1});
    EXPECT_EQ(count({0, seam}), seam + 2);
    EXPECT_EQ(count({seam, 3 * end}), end - seam + 1);
    EXPECT_THROW(count({0, end / 2 + 7}), RoundsDropped);
    for (const Block* block : store->snapshot().blocks_in(0, {0, end}))
      EXPECT_LE(block->info().slots.size(), store->snapshot().levels().length(1) / period + 1);
    store->expire({100 * end, 100 * end, 100 * end}, {minute, minute, minute});
    EXPECT_TRUE(store->snapshot().blocks_in(0, {0, end}).empty());
  }
}

TEST(Store, AnImportOfManyTailsTakesFewFilesForEach) {
  constexpr Round tails = 200;
  constexpr Round rounds_each = 5000;
  MemoryFolder folder;
  Store store(folder);
  for (Round tail = 1; tail <= tails; ++tail) {
    const Round end = tail * rounds_each;
    ASSERT_TRUE(store.append({tail, hour, {0, second}, {.rounds = minute}, end}, [&](Batch& batch) {
      for (Round round = end - rounds_each; round < end; ++round) batch.add(0, round, {.sums = {.count = 1}});
    }));
    store.seal();
    store.flush();
    while (store.compact()) continue;
  }
  EXPECT_LT(folder.list().size(), tails);
}

}  // namespace
}  // namespace grove::store
