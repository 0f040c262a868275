#pragma once

#include <span>

#include "model/moments/extremes.h"
#include "protocol/rows/cells.h"

namespace grove {

// Of the readings of `sensors`, whose ids rise, in the cells from `first` on. Throws MalformedInput if only a
// part of a reading is there.
Extremes extremes_in_row(const Cell* first, unsigned columns_each, std::span<const SensorId> sensors);

}  // namespace grove
