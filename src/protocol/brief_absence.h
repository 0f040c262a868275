#pragma once

#include "base/units.h"

namespace grove {

// A retirement waits this long first. So a gateway that has been stopped or frozen for less was not retired
// for that, and may serve on with nobody to ask.
inline constexpr Micros brief_absence = 10 * second;

}  // namespace grove
