#pragma once

#include <vector>

#include "model/campus/campus.h"

namespace grove {

enum class OwnTags : std::uint8_t { do_not_matter, matter };

// Cuts a campus's ids into runs that share their series, segment, hold and versions of service, and
// gives the end of each. It takes a look at every sensor, so that later walks need not.
std::vector<SensorId> ends_of_alike_sensors(const Campus& campus, OwnTags own_tags = OwnTags::do_not_matter);

}  // namespace grove
