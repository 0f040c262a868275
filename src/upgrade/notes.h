#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "model/campus/campus.h"

namespace grove::upgrade {

// Gives the inputs' notes, by key, the layouts of format 8. Throws MalformedInput.
void convert_notes(std::map<std::string, std::vector<Bytes>>& notes, const Campus& campus);

}  // namespace grove::upgrade
