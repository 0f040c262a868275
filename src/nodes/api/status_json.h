#pragma once

#include <string>

#include "nodes/api/health.h"

namespace grove {

// The Status of docs/openapi.yaml.
std::string status_json(const Health& health, bool with_map);

}  // namespace grove
