#include "store/shares.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/cancellation.h"
#include "store/memory_folder.h"
#include "store/model.h"

namespace grove::store {
namespace {

constexpr SeriesId series_count = 10 * share_series + 7;

// Another reader wants one at every so many steps.
struct Processors : SpareProcessors {
  explicit Processors(std::uint64_t steps_between_readers) : gap(steps_between_readers) {}

  bool take_spare() override {
    if (taken == 3) return false;
    ++taken;
    return true;
  }
  bool is_wanted() const override { return ++steps % gap == 0; }
  void give_back() override { --taken; }

  const std::uint64_t gap;
  std::atomic<int> taken = 0;
  mutable std::atomic<std::uint64_t> steps = 0;
};

// It gives the helpers time, so that they take part however the threads are scheduled.
void await_help(const Processors& processors) {
  while (processors.steps == 0) std::this_thread::yield();
}

TEST(Shares, AddUpToTheSameTableHoweverOftenHelpersAreTurnedAway) {
  MemoryFolder folder;
  Store store(folder);
  for (LogIndex index = 1; index <= 2; ++index) {
    if (index == 2) store.seal();
    settle(store);
    ASSERT_TRUE(store.append({index, 0, {0, second}}, [&](Batch& batch) {
      for (SeriesId id = 0; id < series_count; ++id) {
        const std::array<std::uint64_t, 2> bands{index, id};
        batch.add_to_each(id, {id % 5, 70},
                          {{id, index, 0, 1}, Extremes::of(id, id), std::span(bands).first(id % 3)});
      }
    }));
  }
  const std::vector<RoundRange> windows{{1, 2}, {2, 3}, {3, 65}};
  for (const std::uint32_t series_per_column : {1U, 20U, series_count}) {
    std::vector<Columns::Member> members(series_count);
    for (SeriesId id = 0; id < series_count; ++id) members[id] = {id, id / series_per_column};
    const Columns columns(members, members.back().column + 1);
    Table alone;
    read_windows(store.snapshot(), columns, windows, alone);
    for (const std::uint64_t gap : {1, 7, 700, 1 << 30}) {
      Processors processors(gap);
      Table shared;
      read_windows(store.snapshot(), columns, windows, shared, [&] { await_help(processors); },
                   {.spare = &processors});
      EXPECT_TRUE(shared.cells.sums == alone.cells.sums && shared.cells.extremes == alone.cells.extremes &&
                  shared.cells.bands == alone.cells.bands)
          << series_per_column << " series a column, " << gap << " steps";
      EXPECT_EQ(processors.taken, 0);
    }
  }
}

TEST(Shares, AFailureOnAnyThreadEndsTheReadAndGivesAllProcessorsBack) {
  for (const bool fails_in_helper : {false, true}) {
    Processors processors(1 << 30);
    Cells out;
    out.resize(series_count);
    const auto read = [&](const Share& share, Step step) {
      step();
      if ((&share.out != &out) == fails_in_helper) throw Cancelled();
      while (!fails_in_helper) step();
    };
    EXPECT_THROW(read_in_shares(
                     Columns::first(series_count), out, &processors, [&] { await_help(processors); }, read),
                 Cancelled);
    EXPECT_EQ(processors.taken, 0);
  }
}

}  // namespace
}  // namespace grove::store
