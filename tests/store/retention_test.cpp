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

}  // namespace
}  // namespace grove::store
