#pragma once

#include "model/campus/campus.h"
#include "model/moments/sensor_set.h"

namespace grove::format_9 {

// Differs between two campuses in which these ids stand for other sensors, or for other steps.
std::uint64_t sensors_digest(const Campus& campus, const SensorSet& sensors);

}  // namespace grove::format_9
