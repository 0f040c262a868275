#pragma once

#include "model/campus/campus.h"

namespace grove {

// For a segment that has a binding lease. Throws UserError if `next` removes it.
void require_segment_stays(const Campus& next, std::string_view segment);

}  // namespace grove
