#pragma once

#include "model/campus/lookup.h"
#include "results/timeline.h"

// The tags by which queries sort a sensor's rounds. Those outside group_by change in place.
namespace grove {

// The id that an edit of its metric or of group_by gave to a sensor that stayed where it was.
inline std::optional<SensorId> next_id_in_place(const Timeline& timeline, SensorId id) {
  const Campus& campus = *timeline.campus;
  const Sensor& sensor = campus.sensors[id];
  std::optional<SensorId> found;
  if (!sensor.retired()) return found;
  timeline.namesakes->for_each(id, [&](SensorId other) {
    const Sensor& next = campus.sensors[other];
    const Tags& group = campus.series[next.series].group;
    const auto has_changed = [&](const auto& tag) {
      return group.contains(tag.first) && group.at(tag.first) != tag.second;
    };
    if (other > id && next.added_in == sensor.retired_in && next.segment == sensor.segment &&
        std::ranges::none_of(campus.series[sensor.series].group, has_changed))
      found = other;
  });
  return found;
}

// The id whose tags the rounds of this one follow.
inline SensorId last_id_in_place(const Timeline& timeline, SensorId id) {
  while (const std::optional<SensorId> next = next_id_in_place(timeline, id)) id = *next;
  return id;
}

// Empty if it has none.
inline std::string_view label_of(const Timeline& timeline, SensorId id, const std::string& name) {
  const Campus& campus = *timeline.campus;
  for (std::string_view before;;) {
    const Sensor& sensor = campus.sensors[id];
    const Tags& group = campus.series[sensor.series].group;
    // A tag that joins group_by no longer changes in place, even in the same edit.
    if (const auto own = group.find(name); own != group.end())
      return before.empty() ? std::string_view(own->second) : before;
    const std::optional<SensorId> next = next_id_in_place(timeline, id);
    if (!next) return tag_of(campus, sensor, name);
    before = timeline.tag_history->value_in(sensor.retired_in - 1, campus, id, name);
    id = *next;
  }
}

}  // namespace grove
