#include "upgrade/format_9/edit_kinds.h"

#include <array>
#include <utility>

#include "model/campus/lookup.h"
#include "upgrade/format_9/namesakes.h"

namespace grove::format_9 {

bool changes_ids(const Campus& campus) {
  return std::ranges::any_of(campus.sensors, [&](const Sensor& sensor) {
    return sensor.added_in == campus.version || sensor.retired_in == campus.version;
  });
}

bool changes_tags(const Campus& present, const Campus& next) {
  const Namesakes namesakes(next);
  std::optional<std::array<std::uint32_t, 4>> compared;
  bool changes = false;
  present.sensors.for_each([&](SensorId id, const Sensor& before) {
    namesakes.for_all(id, [&](SensorId next_id) {
      const Sensor& after = next.sensors[next_id];
      if (changes || before.retired() || after.retired()) return;
      // Neighbours mostly have the same tags.
      const std::array sources{before.segment, before.own_tags, after.segment, after.own_tags};
      changes = std::exchange(compared, sources) != sources &&
                sensor_tags(present, id) != sensor_tags(next, next_id);
    });
  });
  return changes;
}

}  // namespace grove::format_9
