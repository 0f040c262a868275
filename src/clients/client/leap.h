#pragma once

#include <algorithm>

#include "base/units.h"

namespace grove {

// How far a reading may lie past both the present and its source's last round. Its sensor skips every round
// on the way, and those may become final. A replay may leave this many rounds out at any pace.
inline constexpr Round always_allowed_leap = 1000;

constexpr Round longest_leap(Micros round_period) {
  return std::max<Round>(always_allowed_leap, 600 * second / round_period);
}

}  // namespace grove
