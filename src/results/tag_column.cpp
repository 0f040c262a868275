#include "results/tag_column.h"

#include <ranges>
#include <utility>

#include "model/campus/names.h"

namespace grove {
namespace {

void sort_distinct(std::vector<SeriesId>& series) {
  if (!std::ranges::is_sorted(series)) std::ranges::sort(series);
  series.erase(std::ranges::unique(series).begin(), series.end());
}

}  // namespace

TagColumn::TagColumn(const Timeline& timeline, const std::string& name, const std::vector<bool>& ignored)
    : labels(timeline, name), values(timeline.campus->series.size()) {
  const Campus& campus = *timeline.campus;
  // Series from before a tag joined group_by lack it.
  is_in_every_group = std::ranges::count(campus.group_by, name) > 0;
  for (SeriesId id = 0; id < values.size(); ++id) {
    const Tags& group = campus.series[id].group;
    const auto own = group.find(name);
    own == group.end() ? void(is_in_every_group = false) : void(values[id] = add_value(id, own->second));
  }
  if (is_in_every_group) return;
  ask_sensors(campus, name, ignored);
  if (!pasts.empty()) add_stretches(campus);
}

const std::string* TagColumn::add_value(SeriesId series, std::string_view value) {
  auto found = series_by_value.find(value);
  if (found == series_by_value.end()) {
    found = series_by_value.try_emplace(std::string(value)).first;
    if (!is_ascii(found->first)) values_by_normal_form_.emplace(normalized(found->first), &found->first);
  }
  if (found->second.empty() || found->second.back() != series) found->second.push_back(series);
  return &found->first;
}

void TagColumn::ask_sensors(const Campus& campus, const std::string& name, const std::vector<bool>& ignored) {
  std::vector<bool> has_voted(values.size());
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const SeriesId series = campus.sensors[id].series;
    if (!ignored.empty() && ignored[series]) continue;
    if (labels.is_like_the_one_before(id) || campus.series[series].group.contains(name)) continue;
    for (const SensorLabels::Label& label : labels.of(id)) {
      const std::string* const value = label.value.empty() ? nullptr : add_value(series, label.value);
      if (label.given_in != 0) pasts[series];
      if (has_voted[series] && values[series] != value) pasts[series].has_several_values = true;
      has_voted[series] = true;
      values[series] = value;
    }
  }
  for (std::vector<SeriesId>& series : std::views::values(series_by_value)) sort_distinct(series);
}

void TagColumn::add_stretches(const Campus& campus) {
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const Sensor& sensor = campus.sensors[id];
    const auto past = pasts.find(sensor.series);
    if (past == pasts.end() || labels.is_like_the_one_before(id)) continue;
    std::uint32_t end = sensor.retired() ? sensor.retired_in : campus.version + 1;
    std::vector<SensorLabels::Label> own = labels.of(id);
    for (SensorLabels::Label& label : std::views::reverse(own)) {
      label.first_version = std::max(label.first_version, sensor.added_in);
      if (label.first_version >= end) continue;
      past->second.stretches.insert({label, std::exchange(end, label.first_version)});
    }
  }
}

const std::string* TagColumn::key_of(std::string_view value) const {
  return value.empty() ? nullptr : &series_by_value.find(value)->first;
}

std::vector<SeriesId> TagColumn::series_with(const std::set<std::string>& wanted) const {
  std::set<std::string> forms = wanted;
  for (const std::string& value : wanted) {
    if (values_by_normal_form_.empty()) break;
    const auto [first, end] = values_by_normal_form_.equal_range(normalized(value));
    for (auto form = first; form != end; ++form) forms.insert(*form->second);
  }
  std::vector<SeriesId> series;
  for (const std::string& value : forms) {
    if (const auto found = series_by_value.find(value); found != series_by_value.end())
      series.insert(series.end(), found->second.begin(), found->second.end());
  }
  sort_distinct(series);
  return series;
}

}  // namespace grove
