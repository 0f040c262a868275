#pragma once

#include "model/campus/tag_choice.h"
#include "nodes/api/health.h"

namespace grove {

// The status for a token that is limited by tags. It shares no code with the whole one, so that what is added
// there stays hidden. `health` must have a campus.
std::string limited_status_json(const Health& health, const TagChoice& limit);

}  // namespace grove
