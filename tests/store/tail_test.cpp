#include "store/tail.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "sim/network.h"

namespace grove::store {
namespace {

TEST(Tail, GivesALongRangeExactlyInFewSubtotals) {
  constexpr Round end = 20'000;
  sim::Random random(1);
  Tail tail;
  tail.set_clock({17 * second, second});
  Cells by_round;
  by_round.resize(end);
  for (Round now = 10; now < end; ++now) {
    for (const Round round : {now, now - random.below(10)}) {
      const std::uint64_t value = random.below(1'000'000);
      const std::array bands{value % 2, 1 - value % 2};
      const Cell cell{{value, Uint128{value} * value, 0, 1}, Extremes::of(value, 7), bands};
      tail.add(3, round, cell);
      by_round.add(round, cell);
    }
  }
  for (int turn = 0; turn < 200; ++turn) {
    const RoundRange rounds{10 + random.below(end / 4), end - random.below(end / 2)};
    Cells totals;
    totals.resize(2);
    totals.add(0, by_round, rounds.first, rounds.end);
    std::size_t visits = 0;
    const auto add = [&](auto, const Cell& cell) {
      totals.add(1, cell);
      return ++visits != 0;
    };
    tail.for_each(3, rounds, add, add);
    ASSERT_TRUE(totals[0].sums == totals[1].sums && totals[0].extremes == totals[1].extremes &&
                std::ranges::equal(totals[0].bands, totals[1].bands));
    ASSERT_LT(visits, rounds.size() / 60 + 600);
    ASSERT_EQ(tail.first_round(3, rounds), rounds.first);
    ASSERT_EQ(tail.last_round(3, rounds), rounds.end - 1);
  }
}

TEST(Tail, GivesItsPagesBackToTheSystem) {
  // An allocator would learn to keep pieces of this size.
  for (int turn = 0; turn < 4; ++turn) {
    std::optional<Tail> tail(4 << 20);
    const std::array<std::uint64_t, 1> bands{1};
    for (Round round = 0; round < 50'000; ++round) tail->add(0, round, {{.count = 1}, {}, bands});
    const char* place = nullptr;
    tail->for_each(0, {25'000, 25'001}, [&](Round, const Cell& cell) {
      place = reinterpret_cast<const char*>(cell.bands.data());
    });
    char* const page = const_cast<char*>(place) - reinterpret_cast<std::uintptr_t>(place) % getpagesize();
    const auto is_resident = [&] {
      unsigned char state = 0;
      return mincore(page, 1, &state) == 0 && (state & 1) != 0;
    };
    ASSERT_TRUE(is_resident());
    tail.reset();
    EXPECT_FALSE(is_resident());
  }
}

}  // namespace
}  // namespace grove::store
