#pragma once

#include <absl/time/time.h>

#include "base/units.h"

namespace grove {

// The longest rounds that begin at every midnight of the zone, if one begins at `origin`. So do all rounds
// whose length divides it. It goes by the zone's clocks in the year after `since`.
Micros longest_round_for_days(absl::TimeZone zone, Micros origin, Micros since);

// Up to this length, a round that spans midnight is no more off than devices' clocks are.
inline constexpr Micros negligible_round = 60 * second;

}  // namespace grove
