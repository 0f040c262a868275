#pragma once

#include "results/selection.h"

namespace grove {

// The time zones that the selected series have had, in the rounds that are selected. Throws UserError if one
// had none in some of them, since a query for each zone would silently lack those.
std::set<std::string> zones_of(const Selection& selection);

}  // namespace grove
