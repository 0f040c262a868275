// What the store may spend, counted in bytes and steps and not in time.
#include <gtest/gtest.h>

#include "base/cancellation.h"
#include "store/block_cursor.h"
#include "store/memory_folder.h"
#include "store/model.h"
#include "store/room_values.h"
#include "store/scan.h"

namespace grove::store {
namespace {

// A campus of floors with 24 thermometers each.
struct Floors {
  Floors(SeriesId count, const Tuning& tuning, Micros period = second) : store(folder, tuning) {
    entry.clock.period = period;
    for (SeriesId id = 0; id < count; ++id) series.emplace_back(random, 16'500, 0, 24, false);
  }

  void deliver(RoundRange rounds, std::size_t logger = 0, std::size_t loggers = 1) {
    ++entry.index;
    ASSERT_TRUE(store.append(entry, [&](Batch& batch) {
      for (SeriesId id = 0; id < series.size(); ++id) {
        for (Round round = rounds.first; round < rounds.end; ++round)
          batch.add(id, round, series[id].draw(random, round, logger, loggers));
      }
    }));
    settle(store);
  }

  std::uint64_t count(RoundRange rounds, SeriesId id = 0) const {
    return read_total(store.snapshot(), Columns({{id, 0}}, 1), {{rounds}}).sums[0].count;
  }

  std::mt19937_64 random{1};
  std::vector<RoomSeries> series;
  Entry entry;
  MemoryFolder folder;
  Store store;
};

TEST(Disk, RoomValuesTakeUnder3BytesFromLateLoggersAsInLockstep) {
  constexpr Round rounds = 12'288;
  for (const std::size_t loggers : {1, 4}) {
    Floors floors(16, {.tail_bytes = 1, .partition_cells = 16 * 4096, .min_partition_time = 0});
    // The last logger's whole backlog comes when all else has long been compacted.
    for (std::size_t logger = 0; logger < loggers; ++logger) {
      for (Round first = 0; first < rounds; first += 256)
        floors.deliver({first, first + 256}, logger, loggers);
    }
    floors.entry.unix_time += hour;
    floors.deliver({});
    EXPECT_EQ(floors.count({0, rounds}), 24 * rounds);
    EXPECT_LT(floors.folder.size() / (16.0 * rounds), 3) << loggers << " loggers";
  }
}

TEST(Disk, RetentionOnlyFreesSpaceAndLevelsItOff) {
  for (const Micros period : {25 * millisecond, second, minute}) {
    SCOPED_TRACE(period);
    Floors floors(4, {.tail_bytes = 1}, period);
    floors.entry.retention = {3000 * period, 3000 * period};
    for (Round end = 250; end <= 30'000; end += 250) {
      floors.deliver({end - 250, end});
      const std::uint64_t size = floors.folder.size() - floors.folder.content(manifest_name).size();
      const std::uint64_t written = floors.folder.bytes_written;
      const Round first = end - std::min<Round>(end, 3000);
      floors.store.expire({first, first});
      const std::uint64_t manifest = floors.folder.content(manifest_name).size();
      ASSERT_LE(floors.folder.size() - manifest, size);
      ASSERT_LE(floors.folder.bytes_written - written, manifest);
    }
    EXPECT_LT(floors.folder.size(), 4 * 3000 * 3 * 1.5);
    EXPECT_EQ(floors.count({0, no_round}), 24 * 30'000);
  }
}

TEST(Retention, AnImportFarLongerThanItTakesFewFilesAndGoesInTime) {
  Floors floors(1, {.tail_bytes = 1});
  floors.entry.retention.rounds = 2 * second;
  floors.entry.present = 200'040;
  for (std::size_t logger = 0; logger < 2; ++logger) {
    floors.deliver({0, 200'040}, logger, 2);
    EXPECT_LT(floors.folder.list().size(), 100);
  }
  floors.store.expire({.rounds = 200'040}, floors.entry.retention);
  EXPECT_TRUE(floors.store.snapshot().blocks_in(0, {0, 200'000}).empty());
  EXPECT_EQ(floors.count({0, 200'040}), 24 * 200'040);
}

TEST(Retention, ASiteThatReturnsAfterItStillCountsInTheMinutes) {
  Floors floors(2, {.tail_bytes = 1, .partition_cells = 1, .min_partition_time = 0});
  floors.deliver({0, 1000}, 0, 2);
  floors.store.expire({.rounds = 630});
  floors.deliver({0, 1000}, 1, 2);
  EXPECT_EQ(floors.count({60, 120}), 24 * 60);
  EXPECT_EQ(floors.count({540, 631}), 24 * 91);
  EXPECT_THROW(floors.count({61, 120}), RoundsDropped);
  const Snapshot snapshot = floors.store.snapshot();
  EXPECT_EQ(snapshot.answerable({61, 599}), (RoundRange{120, 540}));
  EXPECT_TRUE(snapshot.blocks_in(0, {0, 512}).empty());
  Table table;
  EXPECT_THROW(Scan(Columns({}, 0), {599, 700}).next(snapshot, 10, table), RoundsDropped);
}

TEST(Reading, OneSeriesAmong20000TakesOnlyTheIndexMoreThanAmong20) {
  const auto bytes_read = [](SeriesId count) {
    Floors floors(count, {.tail_bytes = 1});
    floors.deliver({0, 20});
    floors.folder.bytes_read = 0;
    EXPECT_EQ(floors.count({3, 17}, count / 2), 24 * 14);
    return floors.folder.bytes_read;
  };
  EXPECT_LT(bytes_read(20'000), bytes_read(20) + 3 * Tuning().page_bytes);
}

TEST(Reading, ALongWindowTakesAFewPagesAndOpeningOnlyTheManifest) {
  Floors floors(1, {.tail_bytes = 1});
  floors.deliver({0, 200'000});
  floors.folder.bytes_read = 0;
  EXPECT_EQ(floors.count({7, 199'999}), 24 * 199'992);
  EXPECT_LT(std::exchange(floors.folder.bytes_read, 0), floors.folder.size() / 15);
  const Store reopened(floors.folder);
  EXPECT_LE(floors.folder.bytes_read, floors.folder.content(manifest_name).size());
}

TEST(Reading, ALongQueryStepsAtEachPageAndLetsOthersRunOrEndsThere) {
  Floors floors(2, {.tail_bytes = 1});
  floors.deliver({0, 20'000});
  const Snapshot snapshot = floors.store.snapshot();
  const Columns columns = Columns::each_of({{0, 1}});
  Table table;
  std::uint64_t steps = 0;
  floors.folder.bytes_read = 0;
  read_rounds(snapshot, columns, {{{0, 20'000}}}, table, [&] {
    EXPECT_LT(floors.folder.bytes_read, 4 * Tuning().page_bytes);
    floors.deliver({19'999, 20'000});
    EXPECT_EQ(floors.count({19'999, 20'000}), 24 * (++steps + 1));
    floors.folder.bytes_read = 0;
  });
  EXPECT_GT(steps, 20);
  EXPECT_EQ(table.at(19'999, 1).sums.count, 24);

  Scan scan(columns, {5, 20'000});
  EXPECT_THROW(scan.next(snapshot, 1000, table, [] { throw Cancelled(); }), Cancelled);
  EXPECT_EQ(scan.rest().first, 5);
}

TEST(Compaction, KeepsBlocksFewWithoutRewritingThemOften) {
  Floors floors(4, {.tail_bytes = 1}, hour);
  std::size_t most_blocks = 0;
  for (Round first = 0; first < 60'000; first += 200) {
    floors.deliver({first, first + 200});
    most_blocks = std::max(most_blocks, floors.store.snapshot().blocks_in(0, {0, no_round}).size());
  }
  EXPECT_LE(most_blocks, 14);
  EXPECT_LT(floors.folder.bytes_written, 9 * floors.folder.size());
}

// The slots of the chunks of series 0 in level 0, which must be one block.
std::vector<SlotRange> chunks_of(const Snapshot& snapshot) {
  const std::vector<const Block*> blocks = snapshot.blocks_in(0, {0, no_round});
  EXPECT_EQ(blocks.size(), 1);
  std::vector<SlotRange> chunks;
  BlockCursor cursor(*blocks.front());
  for (bool more = cursor.seek({}); more && cursor.series() == 0; more = cursor.next())
    chunks.push_back(cursor.slots());
  return chunks;
}

TEST(Compaction, LeavesFullChunksAsTheyAreAndJoinsShortOrOverlappingOnes) {
  const auto merged = [](std::initializer_list<RoundRange> tails) {
    Floors floors(1, {.tail_bytes = 1});
    for (const RoundRange rounds : tails) floors.deliver(rounds);
    return chunks_of(floors.store.snapshot());
  };
  using Chunks = std::vector<SlotRange>;
  EXPECT_EQ(merged({{0, 400}, {400, 1100}, {1100, 1500}, {1500, 2000}}),
            (Chunks{{0, 400}, {400, 1100}, {1100, 1500}, {1500, 2000}}));
  EXPECT_EQ(merged({{0, 250}, {250, 500}, {500, 750}, {750, 1000}}), (Chunks{{0, 500}, {500, 1000}}));
  EXPECT_EQ(merged({{0, 400}, {400, 410}, {410, 1000}, {1000, 1400}}),
            (Chunks{{0, 400}, {400, 1000}, {1000, 1400}}));
  EXPECT_EQ(merged({{0, 400}, {400, 810}, {800, 1400}, {1400, 1800}}),
            (Chunks{{0, 400}, {400, 900}, {900, 1400}, {1400, 1800}}));
}

TEST(Compaction, StopsAtTheLargestSizeAndWaitsForRoom) {
  Floors floors(4, {.tail_bytes = 1, .max_merge_bytes = 20'000}, hour);
  floors.folder.room = 10'000;
  for (Round first = 0; first < 8000; first += 200) floors.deliver({first, first + 200});
  EXPECT_EQ(floors.store.snapshot().blocks_in(0, {0, no_round}).size(), 40);
  floors.folder.room = 1'000'000;
  settle(floors.store);
  const Snapshot snapshot = floors.store.snapshot();
  EXPECT_LE(snapshot.blocks_in(0, {0, no_round}).size(), 10);
  for (const BlockInfo& block : snapshot.manifest().blocks) EXPECT_LE(block.bytes, 20'000);
}

TEST(Disk, SparseReadingsOfManySeriesInShortRoundsLeaveFewFiles) {
  MemoryFolder folder;
  Store store(folder, {.tail_bytes = 1});
  const RoundClock clock{0, 25 * millisecond};
  for (LogIndex days = 1; days <= 10; ++days) {
    ASSERT_TRUE(store.append({days, 0, clock}, [&](Batch& batch) {
      for (Micros time = 0; time < day; time += 15 * minute)
        batch.add(50'000, clock.round_at(days * day + time), {.sums = {.count = 1}});
    }));
    settle(store);
  }
  EXPECT_LT(folder.list().size(), 50);
}

TEST(Memory, ATailIsSealedBeforeOneSeriesOfManyGrowsTooLongToUnpack) {
  MemoryFolder folder;
  Store store(folder);
  LogIndex index = 0;
  while (store.sealed() == 0) {
    const RoundRange rounds{index * 10'000, (index + 1) * 10'000};
    ASSERT_LE(rounds.end, 1'100'000);
    ASSERT_TRUE(
        store.append({++index}, [&](Batch& batch) { batch.add_to_each(50'000, rounds, {{.count = 1}}); }));
  }
  EXPECT_EQ(read_total(store.snapshot(), Columns({{50'000, 0}}, 1), {{{0, no_round}}}).sums[0].count,
            index * 10'000);
}

TEST(Memory, EntriesAreRefusedWhileFlushesAreBehindAndNoneCanBeSkipped) {
  MemoryFolder folder;
  Store store(folder, {.tail_bytes = 1000});
  const auto append = [&](LogIndex index) {
    return store.append({index}, [&](Batch& batch) { batch.add(0, index, {.sums = {.count = 1}}); });
  };
  LogIndex next = 1;
  while (append(next)) ASSERT_LT(++next, 100);
  EXPECT_EQ(store.snapshot().applied(), next - 1);
  ASSERT_TRUE(store.flush());
  EXPECT_DEATH(append(next + 1), "refused_");
  EXPECT_TRUE(append(next));
  EXPECT_TRUE(append(next));
  EXPECT_TRUE(append(1));
  EXPECT_EQ(read_total(store.snapshot(), Columns({{0, 0}}, 1), {{{0, no_round}}}).sums[0].count, next);
}

}  // namespace
}  // namespace grove::store
