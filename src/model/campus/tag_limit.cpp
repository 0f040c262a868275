#include "model/campus/tag_limit.h"

#include <ranges>

#include "model/campus/names.h"

namespace grove {
namespace {

using Stretch = VisiblePart::Stretch;

// Tells when a sensor had those tags of a limit that the group of its series does not settle.
class SensorPast {
 public:
  SensorPast(const Campus& campus, const TagHistory& history, const TagChoice& limit)
      : campus_(campus), history_(history), limit_(limit), is_at_edge_(campus.sensors.size() + 1) {
    for (const std::string& tag : std::views::keys(limit)) {
      for (const TagHistory::Change& change : history.changes_of(tag)) {
        edits_.insert(change.version);
        is_at_edge_[change.first] = is_at_edge_[change.end] = true;
      }
    }
  }

  bool is_like_the_one_before(SensorId id) const {
    const auto key_of = [](const Sensor& sensor) {
      return std::tie(sensor.series, sensor.segment, sensor.own_tags, sensor.added_in, sensor.retired_in);
    };
    // An id that an edit has added or retired may count in rounds of its own.
    const Sensor& sensor = campus_.sensors[id];
    return id > 0 && !is_at_edge_[id] && sensor.added_in == 1 && !sensor.retired() &&
           key_of(sensor) == key_of(campus_.sensors[id - 1]);
  }

  void add_stretches(SensorId id, std::vector<Stretch>& stretches) const {
    const Sensor& sensor = campus_.sensors[id];
    const std::uint32_t end = sensor.retired() ? sensor.retired_in : campus_.version + 1;
    stretches.push_back({id, sensor.added_in, end, had_tags(id, sensor.added_in)});
    for (auto edit = edits_.upper_bound(sensor.added_in); edit != edits_.end() && *edit < end; ++edit) {
      const bool has_tags = had_tags(id, *edit);
      if (has_tags == stretches.back().has_tags) continue;
      stretches.back().end_version = *edit;
      stretches.push_back({id, *edit, end, has_tags});
    }
  }

 private:
  bool had_tags(SensorId id, std::uint32_t version) const {
    const Tags& group = campus_.series[campus_.sensors[id].series].group;
    return std::ranges::all_of(limit_, [&](const auto& wanted) {
      const auto& [tag, values] = wanted;
      const std::string value(history_.value_in(version, campus_, id, tag));
      return group.contains(tag) || (!value.empty() && has_in_any_form(values, value));
    });
  }

  const Campus& campus_;
  const TagHistory& history_;
  const TagChoice& limit_;
  std::set<std::uint32_t> edits_;  // The versions that changed one of the tags anywhere.
  std::vector<bool> is_at_edge_;   // By id: a change begins or ends there.
};

bool rules_out(const TagChoice& limit, const Tags& group) {
  return std::ranges::any_of(limit, [&](const auto& wanted) {
    const auto found = group.find(wanted.first);
    return found != group.end() && !has_in_any_form(wanted.second, found->second);
  });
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

VisiblePart::VisiblePart(const Campus& campus, const TagHistory& history, const TagChoice& limit)
    : series(campus.series.size()) {
  std::vector<bool> group_decides(series.size());
  for (SeriesId id = 0; id < series.size(); ++id) {
    series[id] = admits(limit, campus.series[id].group);
    group_decides[id] = series[id] || rules_out(limit, campus.series[id].group);
  }
  asks_sensors = std::ranges::count(group_decides, false) != 0;
  if (!asks_sensors) return;

  const SensorPast past(campus, history, limit);
  std::vector<Stretch> stretches;
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    if (!group_decides[campus.sensors[id].series] && !past.is_like_the_one_before(id))
      past.add_stretches(id, stretches);
  }
  std::vector<bool> has_tags_now(series.size());
  std::vector<bool> had_stranger(series.size());
  for (const Stretch& stretch : stretches) {
    const SeriesId id = campus.sensors[stretch.sensor].series;
    (stretch.has_tags ? series : had_stranger)[id] = true;
    if (stretch.has_tags && stretch.end_version > campus.version) has_tags_now[id] = true;
  }
  for (const Stretch& stretch : stretches) {
    const SeriesId id = campus.sensors[stretch.sensor].series;
    if (series[id] && had_stranger[id]) shared[id].push_back(stretch);
    if (has_tags_now[id] && !stretch.has_tags && stretch.end_version > campus.version)
      intruder = stretch.sensor;
  }
}

}  // namespace grove
