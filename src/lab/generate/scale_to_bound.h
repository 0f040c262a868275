#pragma once

#include "model/campus/campus_file.h"

namespace grove {

// Multiplies every link's rate by one factor, so that the links set a flow bound of `rounds_per_s`.
// Segments that would set a lower one get faster.
void scale_to_bound(CampusFile& file, double rounds_per_s);

}  // namespace grove
