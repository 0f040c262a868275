#pragma once

#include <algorithm>
#include <span>

#include "base/units.h"

namespace grove {

struct WeightedRound {
  Round round = 0;
  std::uint64_t sensors = 0;
};

// The highest round that more than half of the sensors have reached, or 0 if there are none. Sorts `rounds`.
inline Round weighted_median(std::span<WeightedRound> rounds) {
  std::ranges::sort(rounds, {}, &WeightedRound::round);
  std::uint64_t total = 0;
  for (const WeightedRound& each : rounds) total += each.sensors;
  std::uint64_t so_far = 0;
  for (const WeightedRound& each : rounds) {
    so_far += each.sensors;
    if (2 * so_far >= total) return each.round;
  }
  return 0;
}

}  // namespace grove
