#include "store/copy.h"

#include <gmock/gmock.h>

#include "fuzz/mutation.h"
#include "store/replica.h"

namespace grove::store {
namespace {

constexpr Tuning small_partitions{
    .tail_bytes = 5000, .tail_period = never, .partition_cells = 1, .min_partition_time = 0};

TEST(Install, KeepsEachEntryOnceWhereverBothReplicasAre) {
  std::array<std::uint64_t, 2> outcomes{};
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(200) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    const Model model(seed, 25);
    const LogIndex peers_index = random.below(model.last_index());
    Replica peer(model, peers_index, random.pick({model.tuning(), small_partitions}));
    if (random.one_in(2)) peer.flush_all();
    Replica own(model, peers_index - random.below(std::min<LogIndex>(peers_index + 1, 12)), model.tuning());
    for (std::uint64_t left = random.below(8); left > 0; --left) model.append_next(*own.store);
    const LogIndex flushed = own.store->flushed();

    // The log does not wait for the disk.
    own.folder.before_step = [&] {
      if (own.store && random.one_in(3)) model.append_next(*own.store);
    };
    const bool installed = own.copy_from(peer.store->snapshot());
    ++outcomes[installed ? 1 : 0];
    EXPECT_EQ(own.store->flushed(), installed ? peer.store->flushed() : flushed);
    EXPECT_GE(own.store->flushed(), flushed);
    model.check_all(own.store->snapshot());
    model.fill(*own.store, model.last_index());
    own.flush_all();
    own.restart();
    EXPECT_EQ(own.store->flushed(), model.last_index());
    model.check_all(own.store->snapshot());
  }
  EXPECT_THAT(outcomes, testing::Each(testing::Gt(20)));
}

TEST(Install, WaitsForEveryBlockAndAFirstCopyGoesOnAfterARestart) {
  const Model model(1, 60);
  const Replica peer(model, model.last_index(), small_partitions);
  const Snapshot source = peer.store->snapshot();
  const std::vector<BlockInfo>& blocks = source.manifest().blocks;
  Replica own(model, 0, small_partitions);
  for (const BlockInfo& block : std::span(blocks).subspan(1)) own.fetch(source, block);
  EXPECT_FALSE(own.store->install(source.manifest()));
  own.restart();
  EXPECT_EQ(own.store->snapshot().applied(), 0);
  EXPECT_THAT(own.store->lacking(source.manifest()), testing::ElementsAre(blocks[0]));
  EXPECT_TRUE(own.copy_from(source));
  EXPECT_EQ(own.folder.list(), peer.folder.list());
}

TEST(Backup, AddsOnlyWhatIsNew) {
  const Model model(2, 400);
  Replica replica(model, model.last_index() - 20, small_partitions);
  MemoryFolder backup;
  const std::uint64_t whole = copy_store(replica.folder, backup);
  EXPECT_EQ(copy_store(replica.folder, backup), 0);
  model.fill(*replica.store, model.last_index());
  EXPECT_THAT(copy_store(replica.folder, backup), testing::AllOf(testing::Gt(0), testing::Lt(whole / 4)));
  EXPECT_EQ(backup.list(), replica.folder.list());
  model.check_all(Snapshot::of_folder(backup));
}

TEST(Backup, OutrunsAMergeThatRemovesABlockBeforeItIsOpened) {
  const Model model(3, 60);
  Replica replica(model, 30, small_partitions);
  bool has_merged = false;
  replica.folder.before_open = [&](const std::string& name) {
    if (name != manifest_name && !std::exchange(has_merged, true))
      model.fill(*replica.store, model.last_index());
  };
  MemoryFolder backup;
  copy_store(replica.folder, backup);
  EXPECT_EQ(backup.list(), replica.folder.list());
}

TEST(Backup, NeverReplacesANewerOneOrThatOfAnotherClock) {
  const Model model(4, 40);
  const Replica older(model, 20, small_partitions);
  Replica newer(model, model.last_index(), small_partitions);
  const auto names = newer.folder.list();
  EXPECT_THROW(copy_store(older.folder, newer.folder), UserError);
  const Model stranger(5, 80);
  EXPECT_THROW(copy_store(Replica(stranger, stranger.last_index(), small_partitions).folder, newer.folder),
               UserError);
  EXPECT_EQ(newer.folder.list(), names);
}

TEST(Copy, GoesOnBesideABlockThatIsLost) {
  const Model model(1, 40);
  Replica replica(model, model.last_index() / 2, model.tuning());
  replica.flush_all();
  const BlockInfo block = replica.store->snapshot().manifest().blocks.front();
  replica.folder.content(block.name()).back() ^= 1;
  replica.store->scrub();
  MemoryFolder backup;
  for (const LogIndex through : {model.last_index() / 2, model.last_index()}) {
    model.fill(*replica.store, through);
    replica.flush_all();
    std::vector<BlockInfo> lost;
    copy_store(Snapshot::of_folder(replica.folder), backup, {}, &lost);
    EXPECT_EQ(lost, std::vector{block});
    EXPECT_EQ(backup.list(), replica.folder.list());
  }
}

}  // namespace
}  // namespace grove::store
