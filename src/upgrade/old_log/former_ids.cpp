#include "upgrade/old_log/former_ids.h"

#include <map>

namespace grove::old {

std::vector<FormerId> former_ids(const Campus& campus, std::span<const SensorId> sensors) {
  std::multimap<std::string_view, SensorId> added;
  for (const SensorId sensor : sensors) {
    if (campus.sensors[sensor].added_in > 1) added.emplace(campus.lasting_name(sensor), sensor);
  }
  std::vector<FormerId> found;
  if (added.empty()) return found;
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    if (!sensor.retired()) return;
    for (auto [same, end] = added.equal_range(campus.lasting_name(id)); same != end; ++same) {
      if (id < same->second) found.push_back({same->second, id});
    }
  });
  return found;
}

std::vector<FormerId> former_ids(const Campus& campus, const SensorSet& sensors) {
  std::vector<SensorId> known;
  for (const auto [first, end] : sensors.ranges()) {
    for (SensorId id = first; id < end && id < campus.sensors.size(); ++id) known.push_back(id);
  }
  return former_ids(campus, known);
}

}  // namespace grove::old
