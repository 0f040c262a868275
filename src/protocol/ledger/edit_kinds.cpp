#include "protocol/ledger/edit_kinds.h"

#include <array>
#include <utility>

#include "model/campus/lookup.h"
#include "model/campus/restored_ids.h"

namespace grove {
namespace {

bool has_same_tag_sources(const Campus& present, const Sensor& before, const Campus& next,
                          const Sensor& after) {
  return present.tag_sets[before.own_tags] == next.tag_sets[after.own_tags] &&
         present.segments[before.segment].tags == next.segments[after.segment].tags;
}

bool changes_tags_of(const SensorSet& sensors, const Campus& present, const Campus& next,
                     const Namesakes& namesakes_in_next) {
  std::optional<std::array<std::uint32_t, 4>> compared;
  bool changes = false;
  sensors.for_each([&](SensorId id) {
    const Sensor& before = present.sensors[id];
    if (before.retired()) return;
    namesakes_in_next.for_all(id, [&](SensorId next_id) {
      const Sensor& after = next.sensors[next_id];
      if (changes || after.retired()) return;
      // Neighbours mostly have the same tags.
      const std::array sources{before.segment, before.own_tags, after.segment, after.own_tags};
      changes = std::exchange(compared, sources) != sources &&
                !has_same_tag_sources(present, before, next, after) &&
                sensor_tags(present, id) != sensor_tags(next, next_id);
    });
  });
  return changes;
}

}  // namespace

bool changes_ids(const Campus& campus) {
  return std::ranges::any_of(campus.sensors, [&](const Sensor& sensor) {
    return sensor.added_in == campus.version || sensor.retired_in == campus.version;
  });
}

bool changes_tags(const Campus& present, const Campus& next) {
  SensorSet all;
  all.append({0, static_cast<SensorId>(present.sensors.size())});
  return changes_tags_of(all, present, next, Namesakes(next));
}

bool changes_tags(const Campus& present, const PreparedCampus& next, const SensorSet& suspects) {
  return changes_tags_of(suspects, present, *next.campus, *next.namesakes);
}

SensorSet suspects_of_edit(const PreparedCampus& present, const PreparedCampus& next) {
  SensorSet suspects;
  std::optional<std::array<std::uint32_t, 4>> compared;
  bool has_other_tags = false;
  std::span<const SensorRange> edited = next.edited.ranges();  // Only these can have namesakes.
  auto next_end = next.ends_of_alike_sensors.begin();
  for (SensorId first = 0; const SensorId present_end : present.ends_of_alike_sensors) {
    while (first < present_end) {
      if (*next_end == first) ++next_end;
      const SensorId end = std::min(present_end, *next_end);
      const Sensor& before = present.campus->sensors[first];
      const Sensor& after = next.campus->sensors[first];
      const std::array sources{before.segment, before.own_tags, after.segment, after.own_tags};
      if (std::exchange(compared, sources) != sources)
        has_other_tags = !has_same_tag_sources(*present.campus, before, *next.campus, after);
      const bool differs = before.series != after.series || has_other_tags;
      while (!edited.empty() && edited.front().end <= first) edited = edited.subspan(1);
      if (differs || (!edited.empty() && edited.front().first < end)) {
        for (SensorId id = first; id < end; ++id) {
          if (differs || next.namesakes->has_any(id)) suspects.append(id);
        }
      }
      first = end;
    }
  }
  return suspects;
}

bool has_changed_hands(const Campus& restored, const Campus& later) {
  const auto is_changed = [&](const Sensor& sensor) {
    return sensor.added_in > restored.version || (sensor.retired() && sensor.retired_in > restored.version);
  };
  return keeps_ids(restored, later) && std::ranges::any_of(later.sensors.stored(), is_changed) &&
         changes_tags(restored, later);
}

}  // namespace grove
