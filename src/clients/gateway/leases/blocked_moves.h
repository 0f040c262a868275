#pragma once

#include <cstdint>

#include "base/units.h"
#include "model/moments/sensor_set.h"

namespace grove::gateway {

// What the collector last said of the sensors that have moved into a segment. A request with one that another
// gateway may still take would keep the whole segment waiting.
struct BlockedMoves {
  SensorSet sensors;
  std::uint32_t campus_version = 0;  // It said nothing of later moves.
  Micros since = 0;
  SensorSet senders_sensors;  // As in ClaimRemarks, whether they have moved or not.

  bool operator==(const BlockedMoves&) const = default;
};

}  // namespace grove::gateway
