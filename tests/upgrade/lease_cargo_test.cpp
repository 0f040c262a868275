#include "upgrade/lease_cargo.h"

#include <gtest/gtest.h>

#include <random>

namespace grove::upgrade {
namespace {

using old::Amendment;
using old::Reading;

constexpr Round rounds = 40;
constexpr Round answered_below = 10;
constexpr Round passed_below = 30;

// One held sensor has a repeat in each round, and some are then amended.
struct Story {
  explicit Story(std::mt19937& random) {
    lease.progress = {.passed_below = passed_below, .answered_below = answered_below};
    for (Round round = 0; round < rounds; ++round) {
      last[round] = {round, 0, 7, true};
      if (round >= answered_below) lease.rows.add_to_own_row(last[round]);
    }
    for (int left = 30; left > 0; --left) {
      const Round round = random() % rounds;
      const auto cell = last.find(round);
      if (cell != last.end() && !cell->second.is_repeat) continue;
      if (cell != last.end())
        lease.supplements.push_back({round, 0, cell->second.steps, true, Amendment::withdrawal});
      last.erase(round);
      if (random() % 4 == 0) continue;
      lease.supplements.push_back(
          last[round] = {round, 0, 6 + random() % 3, random() % 2 == 0, Amendment::replacement});
    }
  }

  old::SpooledLease lease;
  std::map<Round, Reading> last;
};

// The old log has the rows and supplements before these, and the new one gets the others.
std::multimap<Round, std::uint64_t> counted(const Story& story, const LeaseCargo& cargo, Round row,
                                            std::size_t number) {
  std::multimap<Round, std::uint64_t> cells;
  for (Round round = 0; round < row; ++round) cells.emplace(round, 7);
  for (std::size_t logged = 0; logged < number; ++logged) {
    const Reading& reading = story.lease.supplements[logged];
    cells.erase(reading.round);
    if (reading.amendment != Amendment::withdrawal) cells.emplace(reading.round, reading.steps);
  }
  cargo.rows.for_each({row, no_round}, [&](const gateway::RowStore::Slice& slice) {
    slice.for_each([&](Round round, std::uint64_t steps) { cells.emplace(round, steps); });
  });
  for (const Addition& addition : std::span(cargo.additions).subspan(number)) {
    if (addition.rounds.empty()) continue;
    const std::uint64_t steps = Repeat{.steps = addition.steps}.value();
    if (addition.steps < Repeat::withdrawn) {
      cells.emplace(addition.rounds.first, steps);
    } else {
      const auto repeat = cells.extract(addition.rounds.first);
      EXPECT_TRUE(repeat && repeat.mapped() == steps);
    }
  }
  return cells;
}

TEST(LeaseCargo, AValueCountsOnceOrIsKeptWhateverTheLogHas) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    const Story story(random);
    const bool can_withdraw = seed % 2 == 0;
    const std::deque<Reading>& supplements = story.lease.supplements;
    const Round logged_rows = answered_below + random() % (passed_below - answered_below + 1);
    // An amendment never overtook its row.
    const auto is_ahead = [&](const Reading& reading) { return reading.round >= logged_rows; };
    const std::size_t sent = std::ranges::find_if(supplements, is_ahead) - supplements.begin();
    const LeaseCargo cargo = cargo_of(story.lease, sent, [&](const Reading&) { return can_withdraw; });
    ASSERT_EQ(cargo.additions.size(), supplements.size());

    const auto cells = counted(story, cargo, logged_rows, random() % (sent + 1));
    for (Round round = 0; round < rounds; ++round) ASSERT_LE(cells.count(round), 1) << "seed " << seed;
    ASSERT_TRUE(!can_withdraw || (cells.size() == story.last.size() && cargo.displaced.empty())) << seed;
    for (const auto& [round, reading] : story.last) {
      const bool counts = cells.contains(round) && cells.find(round)->second == reading.steps;
      const bool is_kept = std::ranges::count(cargo.displaced, reading) == 1;
      ASSERT_TRUE(counts || (!can_withdraw && round < passed_below && (reading.is_repeat || is_kept)))
          << "seed " << seed << ", round " << round;
    }
  }
}

}  // namespace
}  // namespace grove::upgrade
