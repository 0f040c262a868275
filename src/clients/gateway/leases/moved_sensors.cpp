#include "clients/gateway/leases/moved_sensors.h"

#include <map>

namespace grove::gateway {

std::vector<SensorPast> pasts_in(std::span<const Legacy> legacies,
                                 const std::optional<OpenRounds>& inheritance,
                                 std::span<const FormerId> formers) {
  std::vector<SensorPast> pasts;
  for (const Legacy& legacy : legacies) {
    if (legacy.is_unused) {
      const auto nothing = std::make_shared<const OpenRounds>();
      legacy.sensors.for_each([&](SensorId sensor) { pasts.push_back({sensor, sensor, 0, nothing}); });
      continue;
    }
    const bool is_inherited = legacy.note.empty();
    std::optional<OpenRounds> note = is_inherited ? inheritance : OpenRounds::from_note(legacy.note);
    if (!note) continue;
    const auto left = std::make_shared<const OpenRounds>(std::move(*note));
    const auto had = [&](SensorId id) { return std::ranges::binary_search(left->sensors, id); };
    std::map<SensorId, SensorId> last_ids;
    for (const auto& [sensor, former] : formers) {
      if (legacy.sensors.contains(sensor) && had(former)) last_ids[sensor] = former;
    }
    legacy.sensors.for_each([&](SensorId sensor) {
      if (had(sensor)) last_ids[sensor] = sensor;
    });
    for (const auto& [sensor, former] : last_ids) {
      if (is_inherited && former == sensor) continue;
      const Round start =
          left->starts[std::ranges::lower_bound(left->sensors, former) - left->sensors.begin()];
      pasts.push_back({sensor, former, std::max({start, left->sealed_below, left->paged_from}), left});
    }
  }
  return pasts;
}

}  // namespace grove::gateway
