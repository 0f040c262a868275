#pragma once

#include "record.h"

namespace audit {

// Whether a life that leaves gaps has readings in this round. Three stretches in four hold one short burst,
// so gaps run from nothing to thousands of rounds. In every other era all lives leave the same gaps.
constexpr bool is_in_burst(std::uint32_t salt, Round round) {
  constexpr Round stretch_rounds = 1024;
  constexpr Round era_rounds = 16 * stretch_rounds;
  constexpr Round max_burst_rounds = 200;
  const std::uint32_t key = (round / era_rounds) % 2 == 0 ? 0 : scramble(salt + 1);
  const std::uint32_t dice = scramble(key + static_cast<std::uint32_t>(round / stretch_rounds));
  const Round first = scramble(dice + 1) % stretch_rounds;
  const Round place = round % stretch_rounds;
  return dice % 4 != 0 && first <= place && place <= first + (scramble(dice + 2) % max_burst_rounds);
}

}  // namespace audit
