#include "results/zone_list.h"

#include <fmt/format.h>

namespace grove {
namespace {

// It names no sensor that may be another tenant's.
UserError lack_of_zone(const Selection& selection, const TagRounds& zones, SeriesId series) {
  const Campus& campus = *selection.timeline().campus;
  std::string name = "a former sensor";
  for (SensorId id = campus.sensors.size(); selection.visible().has_now(series) && id-- > 0;) {
    const Sensor& sensor = campus.sensors[id];
    if (sensor.series == series && !sensor.retired() && zones.label_in(no_round - 1, id).empty())
      name = sensor.name;
  }
  return UserError(
      fmt::format("local times need the tag '{}' on every sensor, and {} has none", zone_tag, name));
}

}  // namespace

std::set<std::string> zones_of(const Selection& selection) {
  const TagRounds zones(selection.timeline(), zone_tag, selection.visible());
  std::set<std::string> found;
  for (const Selection::Group& group : selection.groups()) {
    for (const SeriesId series : group.series) {
      const TagRounds::ByValue* const changes = zones.changes_of(series);
      if (changes == nullptr) {
        const std::string* const zone = zones.value_in(0, series);
        if (zone == nullptr) throw lack_of_zone(selection, zones, series);
        found.insert(*zone);
        continue;
      }
      // Where only some sensors have a zone, the query for that zone is refused.
      RoundSet covered = group.left_out_of(series);
      for (const auto& [zone, rounds] : *changes) {
        if (zone == nullptr || difference(rounds, group.left_out_of(series)).empty()) continue;
        found.insert(*zone);
        covered.add_all(rounds);
      }
      if (covered.first_missing() != no_round) throw lack_of_zone(selection, zones, series);
    }
  }
  return found;
}

}  // namespace grove
