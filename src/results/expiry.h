#pragma once

#include "base/units.h"

namespace grove {

// For each resolution, a Unix time. The rounds that the campus had passed before then may go.
struct Expiry {
  Micros rounds = 0;
  Micros minutes = 0;
  Micros hours = 0;
  Micros now = never;  // By the clock that is furthest on.
};

}  // namespace grove
