#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "nodes/api/health.h"
#include "results/selection.h"

namespace grove {

// One line, whatever bytes its names hold.
std::string answer_text(const nlohmann::ordered_json& answer);

// `fields`, and after them a list of `count` items. Only one item at a time is a tree, which takes ten times
// the memory of its text.
std::string list_answer_text(nlohmann::ordered_json fields, const std::string& list_name, std::size_t count,
                             const std::function<nlohmann::ordered_json(std::size_t)>& item_at);

nlohmann::ordered_json metric_json(const Metric& metric);
// How many sensors have never had a reading, and are not yet silent.
std::size_t awaited_first_readings(const Health& health, const VisibleSeries& visible);

// The Status of docs/openapi.yaml.
std::string status_json(const Health& health, bool with_map);

// The answers of /v1/ages and /v1/silent. Both need a campus.
std::string ages_json(const Health& health, const Filter& filter);
std::string silent_json(const Health& health, std::span<const SensorId> sensors, std::size_t limit);

}  // namespace grove
