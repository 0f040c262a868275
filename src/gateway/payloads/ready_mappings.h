#pragma once

#include <map>
#include <string>

namespace grove::gateway {

// The JSON text of each mapping that comes with Grove, by its name.
const std::map<std::string, std::string>& ready_mappings();

}  // namespace grove::gateway
