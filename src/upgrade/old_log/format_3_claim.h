#pragma once

#include <optional>

#include "upgrade/old_log/log_entry.h"

namespace grove::old {

// How a gateway of 0.4.0 asks for a new lease. It names the last one that it had, if any.
struct Format3Claim {
  bool only_asks = false;
  std::uint64_t former_token = 0;
  std::uint64_t former_incarnation = 0;
  Micros former_granted_unix = 0;

  static std::optional<Format3Claim> of(const AttachSource& request);

  GROVE_FIELDS(only_asks, former_token, former_incarnation, former_granted_unix)
};

}  // namespace grove::old
