#pragma once

#include <optional>

#include "clients/gateway/spool/spool.h"
#include "protocol/wire/trouble.h"

namespace grove::gateway {

// Tells the status how long the oldest row with readings or the oldest supplement has been due, if that is
// more than a few seconds.
std::optional<Trouble> arrears_of(const Spool& spool, Micros unix_time);

}  // namespace grove::gateway
