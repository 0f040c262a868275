#include "model/readings/repeat_runs.h"

#include <gtest/gtest.h>

#include <random>

namespace grove {
namespace {

TEST(RepeatRuns, EqualAnArrayAndTakeTheFewestRuns) {
  constexpr Round last = 24;
  std::mt19937 random(1);
  RepeatRuns runs;
  std::vector<std::uint64_t> values(last + 1, no_reading);
  for (int step = 0; step < 20'000; ++step) {
    const RoundRange rounds{random() % last, random() % last};
    const std::uint64_t steps = random() % 4 == 0 ? no_reading : random() % 3;
    RoundRange differing;
    for (Round round = rounds.first; round < rounds.end; ++round) {
      if (std::exchange(values[round], steps) != steps)
        differing = {differing.empty() ? round : differing.first, round + 1};
    }
    ASSERT_EQ(runs.differing(rounds, steps), differing);
    runs.set(rounds, steps);
    std::size_t count = 0;
    for (Round round = 0; round < last; ++round) {
      ASSERT_EQ(runs.at(round), values[round]);
      count += values[round] != no_reading && values[round] != values[round + 1] ? 1 : 0;
    }
    ASSERT_EQ(runs.size(), count);
  }
}

}  // namespace
}  // namespace grove
