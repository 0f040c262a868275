#include "nodes/samples/campus_labels.h"

#include <absl/container/flat_hash_map.h>

#include "model/campus/lookup.h"
#include "results/series_index.h"

namespace grove {
namespace {

std::vector<std::string> all_tags(const Timeline& timeline) {
  const std::vector<std::string> changed = timeline.tag_history->tags();
  std::set<std::string> names(changed.begin(), changed.end());
  const auto add = [&](const Tags& tags) {
    for (const auto& [name, value] : tags) names.insert(name);
  };
  const Campus& campus = *timeline.campus;
  std::ranges::for_each(campus.tag_sets, add);
  std::ranges::for_each(campus.segments, add, &Segment::tags);
  std::ranges::for_each(campus.series, add, &Series::group);
  return {names.begin(), names.end()};
}

// By series: whether two of its sensors have differed in the tag all along, so that it is never a label. A
// column would otherwise keep every value of a tag such as a serial number.
std::vector<bool> always_differing(const Timeline& timeline, const std::string& tag) {
  const Campus& campus = *timeline.campus;
  std::vector<bool> has_changed(campus.sensors.size());
  for (const TagHistory::Change& change : timeline.tag_history->changes_of(tag))
    std::fill(has_changed.begin() + change.first, has_changed.begin() + change.end, true);
  std::vector<bool> differs(campus.series.size());
  std::vector<const Sensor*> witnesses(campus.series.size());
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const Sensor& sensor = campus.sensors[id];
    if (sensor.added_in != 1 || sensor.retired() || has_changed[id] || differs[sensor.series]) continue;
    const Sensor* const other = std::exchange(witnesses[sensor.series], &sensor);
    if (other != nullptr && (other->own_tags != sensor.own_tags || other->segment != sensor.segment))
      differs[sensor.series] = tag_of(campus, *other, tag) != tag_of(campus, sensor, tag);
  }
  return differs;
}

std::vector<std::string> edges_of(const Metric& metric) {
  if (metric.bands.empty()) return {};
  std::vector<std::string> edges{"-Inf"};
  for (const Decimal edge : metric.bands) edges.push_back(to_string(edge));
  edges.emplace_back("+Inf");
  return edges;
}

std::vector<CampusLabels::Definition> definitions_of(const Campus& campus, const SampleNames& names) {
  std::map<std::string_view, CampusLabels::Definition> by_metric;
  for (const auto& [name, meaning] : names) {
    if (meaning.figure == Figure::mean)
      by_metric[campus.metrics[meaning.metric].name] = {meaning.metric, name};
  }
  std::map<std::string_view, std::string_view> present_units;
  for (const bool is_in_service : {false, true}) {
    for (const Series& series : campus.series) {
      const Metric& metric = campus.metrics[series.metric];
      if ((series.sensor_count != 0) == is_in_service) present_units[metric.name] = metric.unit;
    }
  }
  std::vector<CampusLabels::Definition> definitions;
  for (const Metric& metric : campus.metrics) {
    CampusLabels::Definition& own = definitions.emplace_back(by_metric.at(metric.name));
    if (metric.unit != present_units[metric.name])
      own.former_unit = metric.unit.empty() ? "(none)" : std::string_view(metric.unit);
    own.edges = edges_of(metric);
  }
  return definitions;
}

}  // namespace

CampusLabels::CampusLabels(const View& view)
    : campus(view.timeline->campus),
      sample_names(grove::sample_names(*campus)),
      tags(all_tags(*view.timeline)),
      label_names(tags),
      definitions(definitions_of(*campus, sample_names)) {
  const Timeline& timeline = *view.timeline;
  for (const std::string& tag : tags) {
    columns.push_back(std::make_shared<TagColumn>(timeline, tag, always_differing(timeline, tag)));
    view.step();
  }

  has_one_sensor.resize(campus->series.size());
  std::vector<bool> has_any(campus->series.size());
  for (const Sensor& sensor : campus->sensors) {
    has_one_sensor[sensor.series] = !has_any[sensor.series];
    has_any[sensor.series] = true;
  }

  const std::span<const Tags* const> groups = timeline.index->groups(*campus);
  absl::flat_hash_map<std::pair<MetricId, const Tags*>, std::size_t> places;
  for (SeriesId id = 0; id < campus->series.size(); ++id) {
    const auto [entry, is_new] = places.try_emplace({campus->series[id].metric, groups[id]}, rows.size());
    std::vector<SeriesId>& row = is_new ? rows.emplace_back() : rows[entry->second];
    row.push_back(id);
    if (!is_new) service.insert({{row.front(), {}}, {id, {}}});
  }
  for (SensorId id = 0; id < campus->sensors.size() && !service.empty(); ++id) {
    if (const auto own = service.find(campus->sensors[id].series); own != service.end())
      own->second.add(service_of(campus->sensors[id], timeline.version_starts));
  }
}

}  // namespace grove
