#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "nodes/api/health.h"
#include "results/selection.h"

namespace grove {

// One line, whatever bytes its names hold.
std::string answer_text(const nlohmann::ordered_json& answer);

// The Status of docs/openapi.yaml.
std::string status_json(const Health& health, bool with_map);

// The answers of /v1/ages and /v1/silent. Both need a campus.
std::string ages_json(const Health& health, const Filter& filter);
std::string silent_json(const Health& health, std::span<const SensorId> sensors, std::size_t limit);

}  // namespace grove
