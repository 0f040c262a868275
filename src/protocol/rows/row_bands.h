#pragma once

#include "model/moments/bands.h"
#include "protocol/rows/cells.h"

namespace grove {

// Adds the readings of so many sensors, in the cells from `first` on, to the counts of their bands. No edge
// is above the metric's steps. Throws MalformedInput if only a part of a reading is there.
void count_bands_in_row(const Cell* first, unsigned columns_each, std::size_t sensors, BandEdges edges,
                        std::span<std::uint32_t> counts);

}  // namespace grove
