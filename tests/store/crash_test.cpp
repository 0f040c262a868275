#include <gtest/gtest.h>

#include "fuzz/mutation.h"
#include "store/copy.h"
#include "store/memory_folder.h"
#include "store/model.h"

namespace grove::store {
namespace {

using Fault = MemoryFolder::Fault;

// A store's life from its first entry: flushes, merges, and retention half way.
class Life {
 public:
  explicit Life(const Model& model) : model_(model) {}

  // False if the disk failed. It can be called again to go on.
  bool run() {
    try {
      if (!store_) store_.emplace(folder, model_.tuning());
      model_.fill(*store_, model_.last_index() / 2);
      horizon_.rounds = model_.present_at(model_.last_index() / 3);
      store_->expire(horizon_);
      model_.fill(*store_, model_.last_index());
      store_->seal();
      settle(*store_);
      return true;
    } catch (const UserError& error) {
      EXPECT_STREQ(error.what(), "the disk failed");
      return false;
    }
  }

  // The log may have been cut at whatever the store called flushed.
  void restart(bool loses_power, sim::Random& random) {
    const LogIndex promised = store_ ? store_->flushed() : 0;
    store_.reset();
    loses_power ? folder.lose_power(random) : folder.restart();
    store_.emplace(folder, model_.tuning());
    EXPECT_GE(store_->flushed(), promised);
    if (store_->flushed() > 0) {
      EXPECT_EQ(folder.list().size(), store_->snapshot().manifest().blocks.size() + 1);
    }
  }

  void check(sim::Random& random) {
    if (!store_) return;
    store_->scrub();
    EXPECT_TRUE(store_->damaged().empty());
    model_.check(store_->snapshot(), random, horizon_);
  }

  MemoryFolder folder;

 private:
  const Model& model_;
  std::optional<Store> store_;
  Horizon horizon_;
};

class AtEveryStep : public testing::TestWithParam<Fault> {};

TEST_P(AtEveryStep, AStoreLosesNothingAndCountsNothingTwice) {
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(3); ++seed) {
    const Model model(seed, 14);
    Life calm(model);
    ASSERT_TRUE(calm.run());
    for (std::uint64_t step = 0; step < calm.folder.steps() && !HasFailure(); ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      sim::Random random(seed << 32 | step);
      Life life(model);
      life.folder.fail_step(step, GetParam());
      life.run();
      // A kill, a loss of power, one soon after the other, or the same process goes on.
      const bool loses_power = !random.one_in(3);
      if (random.one_in(2) || (GetParam() == Fault::killed && !loses_power)) life.restart(false, random);
      if (loses_power) life.restart(true, random);
      life.check(random);

      ASSERT_TRUE(life.run());
      life.restart(true, random);
      life.check(random);
      EXPECT_EQ(read_manifest(life.folder).flushed, model.last_index());
    }
  }
}

TEST_P(AtEveryStep, ABackupHoldsTheOldCopyOrTheNew) {
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(3); ++seed) {
    const Model model(seed, 14);
    std::array<MemoryFolder, 2> sources;
    for (const LogIndex half : {1, 2}) {
      Store store(sources[half - 1], model.tuning());
      model.fill(store, model.last_index() * half / 2);
      store.seal();
      settle(store);
    }
    for (std::uint64_t step = 0, steps = 1; step < steps && !HasFailure(); ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      sim::Random random(seed << 32 | step);
      MemoryFolder backup;
      copy_store(sources[0], backup);
      const std::uint64_t first_step = backup.steps();
      backup.fail_step(first_step + step, GetParam());
      LogIndex promised = read_manifest(sources[1]).flushed;
      try {
        copy_store(sources[1], backup);
      } catch (const UserError&) {
        promised = read_manifest(sources[0]).flushed;
      }
      steps = backup.steps() - first_step + 1;
      backup.lose_power(random);
      EXPECT_GE(read_manifest(backup).flushed, promised);
      model.check_all(Snapshot::of_folder(backup));

      copy_store(sources[1], backup);
      EXPECT_EQ(backup.list(), sources[1].list());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, AtEveryStep,
                         testing::Values(Fault::refused, Fault::done_but_failed, Fault::killed));

}  // namespace
}  // namespace grove::store
