#include "upgrade/format_9/namesakes.h"

#include <set>
#include <unordered_map>

namespace grove::format_9 {

RoundRange service_of(const Sensor& sensor, std::span<const Round> version_starts) {
  const auto start_of = [&](std::uint32_t version) {
    return version <= 1 ? 0 : version <= version_starts.size() ? version_starts[version - 1] : no_round;
  };
  return {start_of(sensor.added_in), sensor.retired() ? start_of(sensor.retired_in) : no_round};
}

Namesakes::Namesakes(const Campus& campus) : steps_(campus.sensors.alike<SensorId>()) {
  std::unordered_map<std::string_view, SensorId> retired;
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    const std::string_view name = campus.lasting_name(id);
    if (const auto former = retired.find(name); former != retired.end()) {
      steps_[id] = next(former->second) - id;
      steps_[former->second] = id - former->second;
    }
    if (sensor.retired()) retired[name] = id;
  });
}

}  // namespace grove::format_9
