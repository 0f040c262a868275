#include "gateway/payloads/sensor_table.h"

#include <set>

#include "model/campus/names.h"

namespace grove::gateway {

SensorTable::SensorTable(const Campus& campus, std::span<const SensorId> sensors,
                         const std::map<std::string, std::string>& aliases, Mappings mappings)
    : mappings_(std::move(mappings)) {
  for (const SensorId id : sensors) {
    const Metric& metric = campus.metric_of(id);
    const std::string& name = campus.sensors[id].name;
    // A segment from an older version may have an earlier scale of the same metric.
    const std::string key = std::to_string(campus.series[campus.sensors[id].series].metric);
    const MetricReader& reader = metrics_.try_emplace(key, metric).first->second;
    add_name(name, {static_cast<Slot>(sensors_.size()), &reader, unit_for(reader.unit(), units_in_name(name)),
                    campus.sensors[id].calibration.get()});
    if (campus.sensors[id].hold > 0) held_by_own_name_.emplace(name, sensors_.size());
    briefs_.push_back({id, campus.sensors[id].hold > 0});
    sensors_.push_back({name, metric.name, id, campus.sensors[id].hold, campus.sensors[id].calibration,
                        campus.segments[campus.sensors[id].segment].name});
  }
  std::set<std::string_view> segments;
  for (const GatewaySensor& sensor : sensors_) segments.insert(sensor.segment);
  served_ = {campus.version, {segments.begin(), segments.end()}};
  for (const Sensor& former : campus.sensors.stored()) {
    std::uint32_t& first =
        filled_in_.try_emplace(campus.segments[former.segment].name, former.added_in).first->second;
    first = std::min(first, former.added_in);
    const Name* const name = find_name(former.name);
    if (name == nullptr) continue;
    // A gateway that has not heard of a removal goes on counting the sensor until it is added again.
    if (const auto [oldest, end] = former_homes_.equal_range(name->sensor); oldest != end)
      std::prev(end)->second.left_in = former.added_in;
    if (former.retired())
      former_homes_.emplace(name->sensor,
                            FormerHome{campus.segments[former.segment].name, former.retired_in});
  }
  const auto own_names = by_name_;
  for (const auto& [alias, sensor] : aliases) {
    const auto own = own_names.find(sensor);
    if (own == own_names.end()) {
      aliases_of_others_.emplace(alias, sensor);
      continue;
    }
    Name name = *own->second;
    if (const NamedUnit named = unit_for(name.metric->unit(), units_in_name(alias));
        named.is_sure() || as_name_of_device(named).unit != nullptr || name.unit_in_name.unit == nullptr)
      name.unit_in_name = named;
    else if (name.has_own_factor())
      name.unit_in_name.certainty = std::min(name.unit_in_name.certainty, NamedUnit::Certainty::doubtful);
    add_name(alias, name);
  }
  for (const auto& [spelling, name] : names_) {
    if (sensors_[name.sensor].hold > 0) held_by_name_.emplace(normalized(spelling), name.sensor);
  }
}

bool SensorTable::was_others(const std::string& segment, const Served& then) const {
  return !std::ranges::binary_search(then.segments, segment) && filled_in_.at(segment) <= then.campus_version;
}

bool SensorTable::was_elsewhere(Slot sensor, const Served& since) const {
  return was_others(sensors_[sensor].segment, since) || has_moved_in(sensor, since);
}

bool SensorTable::has_moved_in(Slot sensor, const Served& since) const {
  const auto [first, end] = former_homes_.equal_range(sensor);
  return std::any_of(first, end, [&](const auto& home) {
    return home.second.left_in > since.campus_version && was_others(home.second.segment, since);
  });
}

bool SensorTable::has_left(Slot sensor, std::string_view segment, const Served& since) const {
  const auto [first, end] = former_homes_.equal_range(sensor);
  return segment != sensors_[sensor].segment && std::any_of(first, end, [&](const auto& home) {
           return home.second.segment == segment && home.second.left_in > since.campus_version &&
                  !was_others(home.second.segment, since);
         });
}

bool SensorTable::has_own_moves(const Served& since) const {
  return std::ranges::any_of(
      former_homes_, [&](const auto& home) { return has_left(home.first, home.second.segment, since); });
}

std::optional<Slot> SensorTable::held_sensor(const std::string& name) const {
  const auto found = held_by_own_name_.find(name);
  return found == held_by_own_name_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<Slot> SensorTable::held_sensors_of(std::string_view device) const {
  const std::string stem(normalized(device));
  std::vector<Slot> slots;
  for (auto next = held_by_name_.lower_bound(stem);
       next != held_by_name_.end() && next->first.starts_with(stem); ++next) {
    if (next->first.size() == stem.size() || next->first[stem.size()] == '.') slots.push_back(next->second);
  }
  return slots;
}

void SensorTable::add_name(const std::string& spelling, Name name) {
  const auto& [own_form, entry] = names_.emplace_back(spelling, name);
  by_name_[own_form] = &entry;
  max_name_bytes_ = std::max(max_name_bytes_, 3 * spelling.size());
  // A stored campus may have one name in two forms, so the very same bytes win.
  if (!is_ascii(spelling))
    by_name_.try_emplace(names_.emplace_back(normalized(spelling), name).first, &entry);
}

const SensorTable::Name* SensorTable::find_name(std::string_view name) const {
  auto found = by_name_.find({name.data(), name.size()});
  if (found == by_name_.end() && !is_ascii(name)) found = by_name_.find(normalized(name));
  return found == by_name_.end() ? nullptr : found->second;
}

const std::string* SensorTable::find_alias_of_other(std::string_view name) const {
  if (aliases_of_others_.empty()) return nullptr;
  const auto found = aliases_of_others_.find(normalized(name));
  return found == aliases_of_others_.end() ? nullptr : &found->second;
}

std::optional<SensorTable::Match> SensorTable::match(const Name* as_device, std::string_view device,
                                                     std::string_view field, std::string& storage) const {
  while (true) {
    if (as_device != nullptr && (field == sole_field || field == as_device->metric->name()))
      return Match{*as_device};
    // A long device must not be copied for each of its fields.
    const bool may_fit = device.size() + (field == sole_field ? 0 : field.size()) <= max_name_bytes_;
    if (const Name* const found = may_fit ? find_name(full_name(device, field, storage)) : nullptr)
      return Match{*found, true};
    if (!field.ends_with(".value")) return std::nullopt;
    field = field.substr(0, field.rfind('.'));
  }
}

std::string_view SensorTable::full_name(std::string_view device, std::string_view field,
                                        std::string& storage) {
  if (field == sole_field) return device;
  return device.empty() ? field : storage.assign(device).append(1, '.').append(field);
}

}  // namespace grove::gateway
