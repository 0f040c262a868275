#pragma once

#include "base/codec.h"

namespace grove {

// Turns wall-clock time into rounds. Fixed when a deployment first starts.
struct RoundClock {
  Micros origin_unix = 0;
  Micros period = 1;

  Round round_at(Micros unix_time) const {
    return unix_time <= origin_unix || period <= 0 ? 0
                                                   : static_cast<Round>((unix_time - origin_unix) / period);
  }
  Micros start_of(Round round) const { return origin_unix + static_cast<Micros>(round) * period; }
  GROVE_FIELDS(origin_unix, period)
};

}  // namespace grove
