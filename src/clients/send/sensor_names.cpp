#include "clients/send/sensor_names.h"

#include "io/tabular/cell_text.h"

namespace grove::send {

SensorNames::SensorNames(const Campus& campus)
    : campus_(campus), exact_(campus), successors_(campus.sensors.size()) {}

std::optional<SensorId> SensorNames::search(std::string_view name) {
  if (const auto sensor = exact_.find(name)) return sensor;
  if (const auto sensor = exact_.find(without_formula_guards(name))) return sensor;
  if (by_folded_name_.empty()) {
    for (SensorId sensor = 0; sensor < campus_.sensors.size(); ++sensor) {
      if (campus_.sensors[sensor].retired()) continue;
      const auto [entry, is_first] =
          by_folded_name_.try_emplace(folded(campus_.sensors[sensor].name), sensor);
      if (!is_first) entry->second.reset();
    }
  }
  const auto found = by_folded_name_.find(folded(name));
  return found == by_folded_name_.end() ? std::nullopt : found->second;
}

}  // namespace grove::send
