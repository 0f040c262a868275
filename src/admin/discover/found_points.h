#pragma once

#include "clients/devices/bacnet/inventory.h"

namespace grove {

// A point list for `grove import`, with a sensor DEVICE.OBJECT for each object and a metric for each unit.
std::string point_list_of(std::span<const bacnet::FoundDevice> devices, std::string_view relay);

}  // namespace grove
