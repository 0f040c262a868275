#include "results/sensor_labels.h"

#include "io/tabular/time_zone.h"
#include "model/campus/lookup.h"

namespace grove {
namespace {

// Whether one edit gave a sensor the second id for the first, and left it in its group.
bool stays_in_group(const Campus& campus, SensorId former_id, SensorId next_id) {
  const Sensor& former = campus.sensors[former_id];
  const Sensor& next = campus.sensors[next_id];
  const Tags& group = campus.series[next.series].group;
  const auto has_changed = [&](const auto& tag) {
    return group.contains(tag.first) && group.at(tag.first) != tag.second;
  };
  return next_id > former_id && next.added_in == former.retired_in &&
         std::ranges::none_of(campus.series[former.series].group, has_changed);
}

bool stays_in_place(const Campus& campus, SensorId former_id, SensorId next_id) {
  return campus.sensors[next_id].segment == campus.sensors[former_id].segment &&
         stays_in_group(campus, former_id, next_id);
}

}  // namespace

SensorLabels::SensorLabels(const Timeline& timeline, std::string name)
    : campus_(timeline.campus),
      namesakes_(timeline.namesakes),
      history_(timeline.tag_history),
      name_(std::move(name)) {
  for (const TagHistory::Change& change : history_->changes_of(name_)) {
    // No local hours were ever given by a misspelt zone, so its correction changes no answer.
    if (name_ == zone_tag && !change.former.empty() && !find_zone(change.former)) continue;
    for (SensorId id = change.first; id < change.end; ++id)
      changes_.push_back({id, change.version, change.former});
  }
  std::ranges::sort(changes_, {},
                    [](const Change& change) { return std::pair(change.sensor, change.version); });
}

std::span<const SensorLabels::Change> SensorLabels::changes_of(SensorId id) const {
  return std::ranges::equal_range(changes_, id, {}, &Change::sensor);
}

std::optional<SensorId> SensorLabels::former_id_in_place(SensorId id) const {
  std::optional<SensorId> found;
  if (campus_->sensors[id].added_in == 1) return found;
  namesakes_->for_each(id, [&](SensorId other) {
    if (stays_in_place(*campus_, other, id)) found = other;
  });
  return found;
}

std::optional<SensorId> SensorLabels::next_id_in_place(SensorId id) const {
  std::optional<SensorId> found;
  if (!campus_->sensors[id].retired()) return found;
  namesakes_->for_each(id, [&](SensorId other) {
    if (stays_in_place(*campus_, id, other)) found = other;
  });
  return found;
}

std::vector<SensorLabels::Label> SensorLabels::of(SensorId id) const {
  while (const std::optional<SensorId> former = former_id_in_place(id)) id = *former;
  std::vector<Label> labels;
  SeriesId given_to = 0;
  std::uint32_t version = 1;
  for (std::optional<SensorId> own = id; own;) {
    id = *own;
    const Sensor& sensor = campus_->sensors[id];
    const std::span<const Change> changes = changes_of(*own);
    own = next_id_in_place(*own);
    const std::uint32_t last_end = own ? sensor.retired_in : UINT32_MAX;
    const auto hold_until = [&](std::uint32_t end, std::string_view value) {
      if (std::min(end, last_end) <= version) return;
      if (labels.empty() || labels.back().value != value) {
        if (labels.size() == 1) given_to = sensor.series;
        labels.push_back({version, value});
      }
      version = std::min(end, last_end);
    };
    for (const Change& change : changes) hold_until(change.version, change.former);
    hold_until(last_end, tag_of(*campus_, sensor, name_));
  }
  if (labels.size() > 1 && labels.front().value.empty())
    labels.front() = {1, labels[1].value, labels[1].first_version, given_to};
  if (labels.size() > 1 || !labels.front().value.empty() || !campus_->sensors[id].retired()) return labels;

  // A first value reaches back across a move too, unless it came with that move or is the new segment's.
  std::optional<SensorId> moved;
  bool is_own_tag = false;
  namesakes_->for_each(id, [&](SensorId other) {
    if (stays_in_group(*campus_, id, other)) moved = other;
    is_own_tag |= campus_->tag_sets[campus_->sensors[other].own_tags].contains(name_);
  });
  if (const Label first = moved && is_own_tag ? of(*moved).front() : Label(); first.given_in != 0)
    return {first};
  return labels;
}

bool SensorLabels::is_like_the_one_before(SensorId id) const {
  const auto is_plain = [&](SensorId each) {
    const Sensor& sensor = campus_->sensors[each];
    return sensor.added_in == 1 && !sensor.retired() && changes_of(each).empty();
  };
  const auto key_of = [&](SensorId each) {
    const Sensor& sensor = campus_->sensors[each];
    return std::tie(sensor.series, sensor.segment, sensor.own_tags);
  };
  return id > 0 && key_of(id) == key_of(id - 1) && is_plain(id) && is_plain(id - 1);
}

}  // namespace grove
