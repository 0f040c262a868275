#pragma once

#include <algorithm>

#include "base/assert.h"
#include "base/codec.h"

namespace grove {

// One value of a sensor with `hold_s`. It stands for its own round, and for each later one that begins before
// it is that old.
struct HeldValue {
  // A time, in terms of rounds.
  struct Moment {
    Round round = 0;
    Micros offset = 0;  // From the round's start.

    auto operator<=>(const Moment&) const = default;
    GROVE_FIELDS(round, offset)
  };

  static HeldValue of(Moment at, std::uint64_t steps, Micros hold, Micros period) {
    GROVE_ASSERT(hold > 0 && period > 0);
    const Micros rounds = std::max<Micros>(1, (at.offset + hold + period - 1) / period);
    return {at, steps, at.round + static_cast<Round>(rounds)};
  }

  Moment at;
  std::uint64_t steps = 0;
  Round stale_from = 0;

  GROVE_FIELDS(at, steps, stale_from)
};

}  // namespace grove
