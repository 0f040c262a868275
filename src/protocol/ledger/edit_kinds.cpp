#include "protocol/ledger/edit_kinds.h"

#include <array>
#include <utility>

#include "model/campus/lookup.h"
#include "model/campus/restored_ids.h"

namespace grove {

bool changes_ids(const Campus& campus) {
  return std::ranges::any_of(campus.sensors, [&](const Sensor& sensor) {
    return sensor.added_in == campus.version || sensor.retired_in == campus.version;
  });
}

bool changes_tags(const Campus& present, const Campus& next) {
  return changes_tags(present, next, Namesakes(next));
}

bool changes_tags(const Campus& present, const Campus& next, const Namesakes& namesakes_in_next) {
  std::optional<std::array<std::uint32_t, 4>> compared;
  bool changes = false;
  present.sensors.for_each([&](SensorId id, const Sensor& before) {
    namesakes_in_next.for_all(id, [&](SensorId next_id) {
      const Sensor& after = next.sensors[next_id];
      if (changes || before.retired() || after.retired()) return;
      // Neighbours mostly have the same tags.
      const std::array sources{before.segment, before.own_tags, after.segment, after.own_tags};
      if (std::exchange(compared, sources) == sources) return;
      const bool has_same_sources =
          present.tag_sets[before.own_tags] == next.tag_sets[after.own_tags] &&
          present.segments[before.segment].tags == next.segments[after.segment].tags;
      changes = !has_same_sources && sensor_tags(present, id) != sensor_tags(next, next_id);
    });
  });
  return changes;
}

bool has_changed_hands(const Campus& restored, const Campus& later) {
  const auto is_changed = [&](const Sensor& sensor) {
    return sensor.added_in > restored.version || (sensor.retired() && sensor.retired_in > restored.version);
  };
  return keeps_ids(restored, later) && std::ranges::any_of(later.sensors.stored(), is_changed) &&
         changes_tags(restored, later);
}

}  // namespace grove
