#pragma once

namespace grove::format_9 {

// The host of `grove load`'s gateways, whose rounds may outrun the clock as those of any replay do. The name
// of a real gateway's host is a random number.
inline constexpr const char* replaying_host = "load";

}  // namespace grove::format_9
