#include "store/tail.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace grove::store
