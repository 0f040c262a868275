#pragma once

#include "model/campus/campus.h"

namespace grove::format_9 {

// Whether this version has added or retired an id.
bool changes_ids(const Campus& campus);
// Whether a sensor that stays in service gets other tags, under whichever id.
bool changes_tags(const Campus& present, const Campus& next);

}  // namespace grove::format_9
