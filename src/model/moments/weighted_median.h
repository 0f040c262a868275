#pragma once

#include <algorithm>
#include <span>

#include "base/units.h"

namespace grove {

struct WeightedRound {
  Round round = 0;
  std::uint64_t sensors = 0;
};

// The highest round that more than half of the sensors have reached, or 0 if there are none. It reorders
// `rounds`. Sources mostly stand at a few rounds, so splitting them at a round is much quicker than sorting.
inline Round weighted_median(std::span<WeightedRound> rounds) {
  const auto sensors_in = [](auto first, auto end) {
    std::uint64_t sensors = 0;
    for (; first != end; ++first) sensors += first->sensors;
    return sensors;
  };
  std::uint64_t wanted = (sensors_in(rounds.begin(), rounds.end()) + 1) / 2;
  while (!rounds.empty()) {
    const Round pivot = rounds[rounds.size() / 2].round;
    const auto at =
        std::partition(rounds.begin(), rounds.end(), [&](auto each) { return each.round < pivot; });
    const std::uint64_t below = sensors_in(rounds.begin(), at);
    if (at != rounds.begin() && below >= wanted) {
      rounds = {rounds.begin(), at};
      continue;
    }
    const auto above = std::partition(at, rounds.end(), [&](auto each) { return each.round == pivot; });
    const std::uint64_t up_to_pivot = below + sensors_in(at, above);
    if (up_to_pivot >= wanted) return pivot;
    wanted -= up_to_pivot;
    rounds = {above, rounds.end()};
  }
  return 0;
}

}  // namespace grove
