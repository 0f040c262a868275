#pragma once

#include <optional>

#include "base/clock_doubt.h"
#include "gateway/spool/spool.h"
#include "protocol/wire/trouble.h"

namespace grove::gateway {

// Tells the status how long the oldest row with readings or the oldest supplement has been due, if that is
// more than a few seconds.
std::optional<Trouble> arrears_of(const Spool& spool, Micros unix_time);
// Likewise for rounds that it does not seal because the clocks have leapt.
std::optional<Trouble> arrears_of(const ClockDoubt& doubt);

}  // namespace grove::gateway
