#include "store/tail.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <set>

#include "model/moments/partial.h"
#include "sim/network.h"
#include "store/packed_run.h"
#include "store/tail_memory.h"
#include "support/partials.h"

namespace grove::store {
namespace {

TEST(Tail, GivesALongRangeExactlyInFewSubtotals) {
  constexpr Round end = 20'000;
  sim::Random random(1);
  Tail tail(std::make_shared<PiecePool>(0));
  tail.set_clock({17 * second, second});
  Cells by_round;
  by_round.resize(end);
  for (Round now = 10; now < end; ++now) {
    for (const Round round : {now, now - random.below(10)}) {
      const std::uint64_t value = random.below(1'000'000);
      const std::array bands{value % 2, 1 - value % 2};
      const Cell cell{{value, Uint128{value} * value, 0, 1}, Extremes::of(value, 7), bands};
      tail.add(3, {round, round + 1}, cell);
      by_round.add(round, cell);
    }
  }
  for (int turn = 0; turn < 200; ++turn) {
    const RoundRange rounds{10 + random.below(end / 4), end - random.below(end / 2)};
    Cells totals;
    totals.resize(2);
    totals.add(0, by_round, rounds.first, rounds.end);
    std::size_t visits = 0;
    tail.for_each_run(3, rounds, [&](const PackedRun& run, RoundRange found) {
      run.add_to(totals, found, 1, 0);
      return ++visits != 0;
    });
    ASSERT_TRUE(totals[0].sums == totals[1].sums && totals[0].extremes == totals[1].extremes &&
                std::ranges::equal(totals[0].bands, totals[1].bands));
    ASSERT_LT(visits, rounds.size() / 60 + 600);
    ASSERT_EQ(tail.first_round(3, rounds), rounds.first);
    ASSERT_EQ(tail.last_round(3, rounds), rounds.end - 1);
  }
}

TEST(Tail, TakesLittleMoreRoomThanThePartials) {
  Tail tail(std::make_shared<PiecePool>(0));
  Partial partial{{0, 40}, make_cover(testing::sensor_range(0, 48), 48, {{0, 24, 16'500}, {1, 24, 16'500}})};
  pack_records(partial, [](std::size_t, std::uint32_t) { return Record{24, 24 * 6000, 24 * 6000 * 6000}; });
  std::vector<std::uint64_t> counts(partial.round_count());
  for (; partial.rounds.first < 4000; partial.rounds = {partial.rounds.end, partial.rounds.end + 40})
    tail.add(partial, counts);
  EXPECT_EQ(tail.cell_count(), 2 * 4000);
  EXPECT_LT(tail.bytes(), 1.2 * 4000 * partial.cover->bytes_per_round);
}

TEST(Tail, FindsNewRoundsBehindABacklogOfAnyAge) {
  for (const Round age : {1, 65'534, 65'535, 65'536, 1'000'000}) {
    Tail tail(std::make_shared<PiecePool>(0));
    for (const Round round : {age + 5, Round{5}, Round{6}, Round{4}})
      tail.add(0, {round, round + 1}, {{.count = 1}});
    EXPECT_EQ(tail.first_round(0, {age + 5, no_round}), age + 5);
    EXPECT_EQ(tail.last_round(0, {0, no_round}), age + 5);
  }
}

// The pages in which a tail of a few pieces has its runs. The tail is gone afterwards.
std::set<const std::uint8_t*> pages_of_a_tail(const std::shared_ptr<PiecePool>& pool) {
  constexpr Round end = 200'000;
  Tail tail(pool);
  for (Round round = 0; round < end; ++round) tail.add(0, {round, round + 1}, {{.sum = round, .count = 1}});
  EXPECT_GT(tail.bytes(), 2 * PiecePool::piece_bytes);
  std::set<const std::uint8_t*> pages;
  Cells total;
  total.resize(1);
  tail.for_each_run(0, {0, end}, [&](const PackedRun& run, RoundRange found) {
    pages.insert(run.bytes - reinterpret_cast<std::uintptr_t>(run.bytes) % getpagesize());
    if (!run.is_subtotal) run.add_to(total, found, 0, 0);
    return false;
  });
  EXPECT_EQ(total.sums[0], (Sums{.sum = end * (end - 1) / 2, .count = end}));
  return pages;
}

std::size_t resident_bytes(const std::set<const std::uint8_t*>& pages) {
  return getpagesize() * std::ranges::count_if(pages, [](const std::uint8_t* page) {
           unsigned char state = 0;
           return mincore(const_cast<std::uint8_t*>(page), 1, &state) == 0 && (state & 1) != 0;
         });
}

TEST(Tail, UsesThePagesOfTheOneBefore) {
  const auto pool = std::make_shared<PiecePool>(8 * PiecePool::piece_bytes);
  const auto pages = pages_of_a_tail(pool);
  EXPECT_EQ(resident_bytes(pages), pages.size() * getpagesize());
  EXPECT_EQ(pages_of_a_tail(pool), pages);
}

TEST(Tail, GivesThePagesThatThePoolHasNoRoomForBackToTheSystem) {
  auto pool = std::make_shared<PiecePool>(PiecePool::piece_bytes);
  // An allocator would learn to keep pieces of this size.
  for (int turn = 0; turn < 4; ++turn)
    EXPECT_LE(resident_bytes(pages_of_a_tail(pool)), PiecePool::piece_bytes);
  const auto pages = pages_of_a_tail(pool);
  pool.reset();
  EXPECT_EQ(resident_bytes(pages), 0);
}

}  // namespace
}  // namespace grove::store
