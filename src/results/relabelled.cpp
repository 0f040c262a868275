#include "results/relabelled.h"

#include "results/sensor_labels.h"
#include "results/series_index.h"

namespace grove {

std::vector<Relabelled> relabelled_in(const Timeline& timeline, const TagChoice& limit,
                                      const std::string& tag, const VisibleSeries& visible) {
  const Campus& campus = *timeline.campus;
  if (campus.version == 1) return {};
  const std::shared_ptr<const TagColumn> column = timeline.index->column(timeline, tag);
  std::vector<Relabelled> found;
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const Sensor& sensor = campus.sensors[id];
    if (!visible.has(sensor.series)) continue;
    const Series& series = campus.series[sensor.series];
    if (series.group.contains(tag) || (series.sensor_count != 0 && visible.has_now(sensor.series))) continue;
    RoundSet own(service_of(sensor, timeline.version_starts));
    if (visible.hidden.contains(sensor.series)) own = difference(own, visible.hidden.at(sensor.series));
    if (own.empty()) continue;
    const std::uint32_t version = timeline.version_of(own.end() - 1);
    const std::string_view label = timeline.tag_history->value_in(version, campus, id, tag);
    const std::string* const agreed = column->values[sensor.series];
    const bool keeps_label = std::ranges::binary_search(column->split, sensor.series)
                                 ? agreed != nullptr && *agreed == label
                                 : label == label_of(timeline, id, tag) ||
                                       admits(limit, sensor_tags(campus, last_id_in_place(timeline, id)));
    if (keeps_label) continue;
    found.push_back({sensor.series, label, std::max(own.end(), timeline.rounds_stood_in(id).end())});
  }
  return found;
}

}  // namespace grove
