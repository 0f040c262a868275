#include "model/campus/tag_limit.h"

#include "model/campus/lookup.h"
#include "model/campus/names.h"

namespace grove {
namespace {

// Neighbours mostly have the same tags, so most sensors cost one comparison.
std::vector<bool> sensors_within(const Campus& campus, const TagChoice& limit) {
  std::vector<bool> within(campus.sensors.size());
  const auto tags_of = [&](SensorId id) {
    return std::pair(campus.sensors[id].segment, campus.sensors[id].own_tags);
  };
  for (SensorId id = 0; id < within.size(); ++id)
    within[id] =
        id > 0 && tags_of(id) == tags_of(id - 1) ? within[id - 1] : admits(limit, sensor_tags(campus, id));
  return within;
}

}  // namespace

bool has_in_any_form(const std::set<std::string>& names, const std::string& name) {
  if (names.contains(name)) return true;
  return !is_ascii(name) && std::ranges::count(names, normalized(name), normalized) > 0;
}

bool admits(const TagChoice& choice, const Tags& tags) {
  return std::ranges::all_of(choice, [&](const auto& wanted) {
    const auto found = tags.find(wanted.first);
    return found != tags.end() && has_in_any_form(wanted.second, found->second);
  });
}

VisiblePart::VisiblePart(const Campus& campus, const TagChoice& limit) : series(campus.series.size()) {
  std::vector<bool> group_decides(series.size());
  for (SeriesId id = 0; id < series.size(); ++id) {
    const Tags& group = campus.series[id].group;
    series[id] = admits(limit, group);
    group_decides[id] =
        std::ranges::all_of(limit, [&](const auto& tag) { return group.contains(tag.first); });
  }
  if (std::ranges::count(group_decides, false) == 0) return;

  const std::vector<bool> within = sensors_within(campus, limit);
  for (SensorId id = 0; id < within.size(); ++id) {
    const Sensor& sensor = campus.sensors[id];
    const bool speaks_for_series = !sensor.retired() || campus.series[sensor.series].sensor_count == 0;
    if (within[id] && speaks_for_series && !group_decides[sensor.series]) series[sensor.series] = true;
  }
  for (SensorId id = 0; id < within.size(); ++id) {
    const Sensor& sensor = campus.sensors[id];
    if (within[id] || !series[sensor.series] || group_decides[sensor.series]) continue;
    if (sensor.retired() && campus.series[sensor.series].sensor_count != 0) {
      former_intruders.push_back(id);
      continue;
    }
    series[sensor.series] = false;
    if (!sensor.retired()) intruder = id;
  }
}

}  // namespace grove
