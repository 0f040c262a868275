#pragma once

#include "sim_gateway/diary.h"

namespace grove::sim {

// How far the collector's clock may be off, with time for a lease to reach its gateway.
inline constexpr Micros clock_margin = 1500 * millisecond;

// What one sensor may count as in one round.
struct Allowance {
  std::vector<int> values;
  bool may_be_empty = true;
};

// By the manual's rules, from the diary alone. Requires a sensor that has times.
Allowance allowance_of(const Diary& diary, const SensorDiary& sensor, Round round);

// Acknowledged, and not among what a retirement or a restore may cost.
bool must_count(const Diary& diary, const SensorDiary& sensor, const Utterance& reading);

}  // namespace grove::sim
