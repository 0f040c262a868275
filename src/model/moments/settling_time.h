#pragma once

#include <algorithm>
#include <cstdlib>

#include "base/units.h"

namespace grove {

// Nothing is sealed by a clock that has leapt ahead until that has lasted, for this long at most.
inline constexpr Micros max_settling_time = 600 * second;

// How long a leap of the clock must last before rounds are closed by it. Drift and delays are soon made up
// for. The harm of a wrong leap grows with its length, so the wait does too, unless a time server vouches.
inline Micros settling_time(Micros leap, bool is_synchronized) {
  constexpr Micros ratio = 10;
  constexpr Micros day = 24 * (3600 * second);
  const Micros least = std::min(ratio * std::abs(leap), max_settling_time);
  return is_synchronized ? least : std::clamp(std::abs(leap) / ratio, least, day);
}

}  // namespace grove
