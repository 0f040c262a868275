#include <gtest/gtest.h>

#include "store/memory_folder.h"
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
