#include "store/model.h"

#include <gtest/gtest.h>

#include <thread>

#include "fuzz/mutation.h"
#include "store/copy.h"
#include "store/replica.h"
#include "support/temporary_folder.h"

namespace grove::store {
namespace {

void advance(Horizon& horizon, Round present, sim::Random& random) {
  for (Round* first : {&horizon.rounds, &horizon.minutes, &horizon.hours})
    *first = std::max(*first, random.below(present + 1) / random.pick({1, 2, 8}));
}

TEST(Store, AnswersAsTheModelThroughUpkeepRetentionAndRestarts) {
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(120) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    sim::Random random(seed);
    const Model model(seed, 60);
    MemoryFolder folder;
    std::optional<Store> store(std::in_place, folder, model.tuning());
    Horizon horizon;
    std::pair older(store->snapshot(), horizon);
    // Also from within a merge, as another thread would.
    const auto act = [&] {
      if (random.one_in(2)) model.append_next(*store);
      if (random.one_in(3)) store->flush();
      if (seed % 2 == 0 || !random.one_in(15)) return;
      advance(horizon, model.present_at(store->snapshot().applied()), random);
      store->expire(horizon);
    };
    while (store->snapshot().applied() < model.last_index()) {
      act();
      while (!random.one_in(4) && store->compact([&] { random.one_in(200) ? act() : void(); })) {
      }
      if (random.one_in(40)) store.emplace(folder, model.tuning());
      if (!random.one_in(8)) continue;
      model.check(store->snapshot(), random, horizon);
      model.check(older.first, random, older.second);
      if (random.one_in(3)) older = {store->snapshot(), horizon};
    }
    if (seed % 2 == 0) model.check_all(store->snapshot());
    EXPECT_EQ(folder.list().size(), store->snapshot().manifest().blocks.size() + 1);
  }
}

TEST(Store, WritesTheSameFilesHoweverItsUpkeepIsTimed) {
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(60); ++seed) {
    sim::Random random(seed);
    const Model model(seed, 100);
    MemoryFolder prompt_folder;
    Store prompt(prompt_folder, model.tuning());
    model.fill(prompt, model.last_index());

    MemoryFolder folder;
    std::optional<Store> slow(std::in_place, folder, model.tuning());
    const std::uint64_t compaction_gap = random.pick({2, 20, 1000});
    Horizon horizon;
    while (slow->snapshot().applied() < model.last_index()) {
      model.append_next(*slow);
      if (random.one_in(3)) slow->flush();
      if (random.one_in(compaction_gap)) slow->compact();
      if (random.one_in(30)) slow.emplace(folder, model.tuning());
      if (random.one_in(50)) advance(horizon, model.present_at(slow->flushed()), random);
      slow->expire(horizon);
    }
    settle(*slow);
    prompt.expire(horizon);
    ASSERT_EQ(folder.list(), prompt_folder.list()) << "seed " << seed;
    for (const std::string& name : folder.list())
      ASSERT_EQ(folder.content(name), prompt_folder.content(name));
  }
}

TEST(Store, WritesTheSameFilesWithAnyNumberOfThreads) {
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(6); ++seed) {
    const Model model(seed, 150);
    std::map<std::string, Bytes> first_files;
    for (const std::size_t threads : {1, 2, 5}) {
      // Chunks this short make many tasks of every flush and merge.
      const Tuning tuning{
          .chunk_cells = 1 + seed % 2, .tail_bytes = 20'000, .tail_period = never, .threads = threads};
      Replica replica(model, model.last_index(), tuning);
      replica.flush_all();
      std::map<std::string, Bytes> files;
      for (const std::string& name : replica.folder.list()) files[name] = replica.folder.content(name);
      if (threads == 1) first_files = files;
      ASSERT_EQ(files, first_files) << "seed " << seed << ", " << threads << " threads";
      if (threads == 5) model.check_all(replica.store->snapshot());
    }
  }
}

TEST(Store, ServesReadersAndBackupsWhileThreadsAppendFlushAndCompactOnADisk) {
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(3); ++seed) {
    const Model model(seed, 150);
    const TemporaryFolder path;
    MemoryFolder backup;
    const auto folder = disk_folder(path.path());
    Store store(*folder, {.chunk_cells = 4, .tail_bytes = 20'000, .tail_period = never, .threads = 2});
    {
      const auto repeat = [](auto work) {
        return std::jthread([work](const std::stop_token& stop) mutable {
          for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(1))) work();
        });
      };
      const auto read = [&, random = sim::Random(seed)]() mutable { model.check(store.snapshot(), random); };
      const auto back_up = [&] {
        copy_store(*folder, backup);
        model.check_all(Snapshot::of_folder(backup));
      };
      const std::array threads{
          repeat(back_up), repeat([&] { store.scrub(); }), repeat(read),
          repeat(read),    repeat([&] { store.flush(); }), repeat([&] { store.compact(); })};
      for (; store.snapshot().applied() < model.last_index();
           std::this_thread::sleep_for(std::chrono::microseconds(300)))
        model.append_next(store);
    }
    store.seal();
    settle(store);
    const Snapshot on_disk = Snapshot::of_folder(*folder);
    EXPECT_EQ(on_disk.applied(), model.last_index());
    model.check_all(on_disk);
  }
}

}  // namespace
}  // namespace grove::store
