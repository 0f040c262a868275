#pragma once

#include "model/campus/json_value.h"

namespace grove {

// Gives the names and tag values of an imported campus file the spelling that the earlier file has for them.
// Another letter case or Unicode form would make a new sensor or series, with none of the old one's settings.
void respell_as(const JsonValue& earlier, JsonValue& imported);

}  // namespace grove
