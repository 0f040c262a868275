#include "protocol/ledger/namesakes.h"

#include <set>
#include <unordered_map>

namespace grove {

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

std::uint32_t removed_in(SensorId sensor, const Campus& campus, const Namesakes& namesakes) {
  std::uint32_t version = campus.sensors[sensor].retired_in;
  std::set<SensorId> later;
  namesakes.for_each(sensor, [&](SensorId id) {
    if (id > sensor) later.insert(id);
  });
  for (const SensorId id : later) {
    if (campus.sensors[id].added_in == version) version = campus.sensors[id].retired_in;
  }
  return version;
}

}  // namespace grove
