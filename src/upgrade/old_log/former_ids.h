#pragma once

#include <span>
#include <vector>

#include "model/campus/campus.h"
#include "model/moments/sensor_set.h"

namespace grove::old {

// An edit gives a sensor a new id when it moves to another segment or series. It is still the same device,
// which must not count twice in a round.
struct FormerId {
  SensorId sensor = 0;
  SensorId former = 0;
};

// All the earlier ids of these sensors, oldest first.
std::vector<FormerId> former_ids(const Campus& campus, std::span<const SensorId> sensors);
// The same, without ids that the campus lacks.
std::vector<FormerId> former_ids(const Campus& campus, const SensorSet& sensors);

}  // namespace grove::old
