#pragma once

#include "base/delays.h"

namespace grove {

// Why a part is far slower than its peers.
enum class Ailment : std::uint8_t { none, disk, processor, network, last = network };

// A stall up to this long costs little. It is above the usual period of a processor quota.
inline constexpr Micros harmless_stall = 120 * millisecond;
// Likewise for an answer's delay beyond what its link explains. TCP resends a lost packet after 200 ms.
inline constexpr Micros harmless_wait = 80 * millisecond;

}  // namespace grove
