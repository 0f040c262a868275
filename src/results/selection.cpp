#include "results/selection.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/campus/lookup.h"
#include "model/campus/names.h"
#include "results/chapter.h"

namespace grove {
namespace {

std::set<std::string> tags_named_by(const Filter& filter) {
  std::set<std::string> names;
  for (const auto& [name, values] : filter.tags) names.insert(name);
  if (filter.group_by) names.insert(filter.group_by->begin(), filter.group_by->end());
  return names;
}

// Each series' group, with those of `wanted` on which its sensors agree: a floor knows its building.
std::vector<Tags> tags_by_series(const Campus& campus, std::set<std::string> wanted) {
  std::vector<Tags> tags(campus.series.size());
  std::ranges::transform(campus.series, tags.begin(), &Series::group);
  for (const std::string& name : campus.group_by) wanted.erase(name);
  for (const std::string& name : wanted) {
    std::vector<std::optional<std::string>> values(tags.size());
    bool known = false;
    for (SensorId id = 0; id < campus.sensors.size(); ++id) {
      const SeriesId series = campus.sensors[id].series;
      if (campus.sensors[id].retired() && campus.series[series].sensor_count != 0) continue;
      const std::string value = sensor_tags(campus, id)[name];
      if (values[series].value_or(value) != value) {
        throw UserError(fmt::format("the tag '{}' differs within a series, as the campus's group_by is [{}]",
                                    name, fmt::join(campus.group_by, ", ")));
      }
      values[series] = value;
      if (!value.empty()) tags[series].emplace(name, value);
      known |= !value.empty();
    }
    if (!known) throw UserError(fmt::format("no sensor has a tag '{}'", name));
  }
  return tags;
}

Tags keep_only(const Tags& tags, const std::vector<std::string>& names) {
  Tags kept;
  for (const std::string& name : names) {
    if (const auto found = tags.find(name); found != tags.end()) kept.insert(*found);
  }
  return kept;
}

bool has_in_any_form(const std::set<std::string>& names, const std::string& name) {
  if (names.contains(name)) return true;
  return !is_ascii(name) && std::ranges::count(names, normalized(name), normalized) > 0;
}

}  // namespace

bool Filter::admits(const std::string& metric, const Tags& tagged) const {
  if (!metrics.empty() && !has_in_any_form(metrics, metric)) return false;
  return std::ranges::all_of(tags, [&](const auto& wanted) {
    const auto found = tagged.find(wanted.first);
    return found != tagged.end() && has_in_any_form(wanted.second, found->second);
  });
}

void Filter::check_metrics(const Campus& campus) const {
  std::set<std::string> known;
  for (const Metric& metric : campus.metrics) known.insert(metric.name);
  for (const std::string& name : metrics) {
    if (has_in_any_form(known, name)) continue;
    throw UserError(fmt::format("there is no metric '{}'; the campus has {}", name, fmt::join(known, ", ")));
  }
}

Selection::Selection(std::shared_ptr<const Timeline> timeline, const Filter& filter)
    : timeline_(std::move(timeline)) {
  const Campus& campus = *timeline_->campus;
  filter.check_metrics(campus);
  const auto add_tag_name = [&](const std::string& name) {
    if (std::ranges::find(tag_names_, name) == tag_names_.end()) tag_names_.push_back(name);
  };
  std::ranges::for_each(filter.group_by.value_or(campus.group_by), add_tag_name);

  const std::vector<Tags> tags = tags_by_series(campus, tags_named_by(filter));
  std::map<std::pair<MetricId, Tags>, std::size_t> places;
  for (SeriesId id = 0; id < campus.series.size(); ++id) {
    const Series& series = campus.series[id];
    if (!filter.admits(campus.metrics[series.metric].name, tags[id])) continue;
    Tags kept = filter.group_by ? keep_only(tags[id], *filter.group_by) : series.group;
    for (const auto& [name, value] : kept) add_tag_name(name);
    const auto [place, added] = places.try_emplace({series.metric, kept}, groups_.size());
    if (added) groups_.push_back({series.metric, std::move(kept)});
    groups_[place->second].series.push_back(id);
  }
}

bool Selection::has_extremes() const {
  return std::ranges::any_of(
      groups_, [&](const Group& group) { return timeline_->campus->metrics[group.metric].has_extremes; });
}

const std::vector<std::uint64_t>& Selection::sensors_in(std::uint32_t version) {
  if (version == counted_version_) return sensor_counts_;
  const Campus& campus = *timeline_->campus;
  std::vector<std::uint32_t> by_series(campus.series.size());
  if (version == campus.version) {
    std::ranges::transform(campus.series, by_series.begin(), &Series::sensor_count);
  } else {
    for (const Sensor& sensor : campus.sensors)
      by_series[sensor.series] += in_service(sensor, version) ? 1 : 0;
  }
  sensor_counts_.assign(groups_.size(), 0);
  for (std::size_t group = 0; group < groups_.size(); ++group) {
    for (const SeriesId series : groups_[group].series) sensor_counts_[group] += by_series[series];
  }
  counted_version_ = version;
  return sensor_counts_;
}

const std::vector<std::uint64_t>& Selection::expected(RoundRange rounds) {
  const std::uint32_t first_version = timeline_->version_of(rounds.first);
  if (rounds.size() == 1) return sensors_in(first_version);
  expected_.assign(groups_.size(), 0);
  for (std::uint32_t version = first_version; version <= timeline_->version_of(rounds.end - 1); ++version) {
    const Round round_count = overlap(timeline_->rounds_of(version), rounds).size();
    const std::vector<std::uint64_t>& sensors = sensors_in(version);
    for (std::size_t group = 0; group < groups_.size(); ++group)
      expected_[group] += sensors[group] * round_count;
  }
  return expected_;
}

}  // namespace grove
