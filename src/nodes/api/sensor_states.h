#pragma once

#include "nodes/api/sensor_runs.h"
#include "protocol/ledger/ledger.h"

namespace grove {

// The ledger's word on one sensor.
struct SensorState {
  Round frontier = 0;
  Round closed_below = 0;
  bool expected = false;
  bool leased = false;
  bool bound = false;   // Its lease is binding, as a gateway's is.
  Micros lateness = 0;  // Of that lease, like the next.
  std::uint64_t incarnation = 0;
  bool is_kept_waiting = false;  // Its gateway has reported since a restore, and may not deliver yet.

  bool operator==(const SensorState&) const = default;
};

// No run crosses from one segment into another.
using SensorStates = SensorRuns<SensorState>;

// It runs on the event loop, so it costs by leases and not by sensors.
SensorStates sensor_states(const Ledger& ledger);

}  // namespace grove
