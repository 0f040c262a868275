#include "gateway/payloads/sensor_table.h"

#include <ranges>
#include <set>

#include "model/campus/names.h"

namespace grove::gateway {
namespace {

NamedUnit unit_in_name_of(const SensorTable::Name& name, const std::string& own,
                          const std::string& spelling) {
  NamedUnit unit = unit_for(name.metric->unit(), units_in_name(own));
  if (spelling == own) return unit;
  if (const NamedUnit named = unit_for(name.metric->unit(), units_in_name(spelling));
      named.is_sure() || as_name_of_device(named).unit != nullptr || unit.unit == nullptr)
    return named;
  if (name.has_own_factor()) unit.certainty = std::min(unit.certainty, NamedUnit::Certainty::doubtful);
  return unit;
}

}  // namespace

bool read_alike(const Campus& campus, SensorId one, SensorId other) {
  const auto calibration_of = [&](SensorId id) {
    return campus.sensors[id].calibration ? *campus.sensors[id].calibration : Calibration();
  };
  return &campus.metric_of(one) == &campus.metric_of(other) && calibration_of(one) == calibration_of(other);
}

SensorTable::SensorTable(const Campus& campus, std::span<const SensorId> sensors,
                         const std::map<std::string, std::string>& aliases, Mappings mappings,
                         std::span<const SensorId> departed)
    : present_count_(sensors.size()), mappings_(std::move(mappings)) {
  std::map<std::string_view, std::vector<SensorId>> retired_ids;
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    if (sensor.retired() && !sensor.name.empty()) retired_ids[campus.lasting_name(id)].push_back(id);
  });
  const auto add = [&](SensorId id) {
    const auto own = retired_ids.find(campus.lasting_name(id));
    add_sensor(campus, id, own != retired_ids.end() ? own->second : std::span<const SensorId>());
  };
  std::ranges::for_each(sensors, add);
  std::ranges::for_each(departed, add);
  std::set<std::string_view> segments;
  for (const SensorId id : sensors) segments.insert(campus.segments[campus.sensors[id].segment].name);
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
  const Names own_names = by_name_;
  const Names departed_names = departed_by_name_;
  for (const auto& [alias, sensor] : aliases) {
    if (const auto own = own_names.find(sensor); own != own_names.end()) {
      add_name(campus, own->second->sensor, alias);
      continue;
    }
    aliases_of_others_.emplace(alias, sensor);
    if (const Name* const name = find_in(departed_names, sensor)) add_name(campus, name->sensor, alias);
  }
  for (const auto& [spelling, name] : names_) {
    if (is_held(name.sensor) && !has_departed(name.sensor))
      held_by_name_.emplace(normalized(spelling), name.sensor);
  }
}

void SensorTable::add_sensor(const Campus& campus, SensorId id, std::span<const SensorId> retired_ids) {
  const Sensor& sensor = campus.sensors[id];
  const auto slot = static_cast<Slot>(sensors_.size());
  std::vector<SensorId> former_ids;
  for (const SensorId former : retired_ids) {
    const auto is_alike = [&](SensorId other) { return read_alike(campus, former, other); };
    if (is_alike(id) || std::ranges::any_of(former_ids, is_alike)) continue;
    former_ids.push_back(former);
    former_calibrations_.push_back(campus.sensors[former].calibration);
  }
  if (!former_ids.empty() || has_departed(slot)) edited_until_ = never;
  if (sensor.hold > 0 && !has_departed(slot)) held_by_own_name_.emplace(sensor.name, slot);
  briefs_.push_back({id, sensor.hold > 0});
  sensors_.push_back({sensor.name, campus.metric_of(id).name, id, sensor.hold, sensor.calibration,
                      campus.segments[sensor.segment].name, std::move(former_ids)});
  add_name(campus, slot, sensor.name);
}

SensorTable::Name SensorTable::name_by(const Campus& campus, SensorId id, Slot sensor,
                                       const std::string& spelling) {
  const Sensor& own = campus.sensors[id];
  const MetricReader& reader =
      metrics_.try_emplace(campus.series[own.series].metric, campus.metric_of(id)).first->second;
  Name name{sensor, &reader, {}, own.calibration.get()};
  name.unit_in_name = unit_in_name_of(name, own.name, spelling);
  Formers<Name> earlier = former_settings_of(campus, id, name);
  if (earlier.empty()) return name;
  for (auto& [until, each] : earlier) each.unit_in_name = unit_in_name_of(each, own.name, spelling);
  settings_until_ = std::max(settings_until_, earlier.rbegin()->first);
  name.earlier = &earlier_names_.emplace_back(std::move(earlier));
  return name;
}

Formers<SensorTable::Name> SensorTable::former_settings_of(const Campus& campus, SensorId id,
                                                           const Name& present) {
  const MetricId metric = campus.series[campus.sensors[id].series].metric;
  Formers<Name> names;
  if (const auto codes = campus.former_error_codes.find(metric); codes != campus.former_error_codes.end()) {
    Metric former = campus.metrics[metric];
    for (const auto& [until, each] : codes->second) {
      former.error_codes = each;
      (names[until] = present).metric = &former_metrics_[metric].try_emplace(until, former).first->second;
    }
  }
  const auto calibrations = campus.former_calibrations.find(id);
  if (calibrations == campus.former_calibrations.end()) return names;
  for (const auto& [until, each] : calibrations->second | std::views::reverse) {
    const auto later = names.lower_bound(until);
    const auto end = std::next(names.emplace(until, later == names.end() ? present : later->second).first);
    former_calibrations_.push_back(each == Calibration() ? nullptr
                                                         : std::make_shared<const Calibration>(each));
    for (auto name = names.begin(); name != end; ++name)
      name->second.calibration = former_calibrations_.back().get();
  }
  return names;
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

std::vector<std::pair<Slot, std::string_view>> SensorTable::held_fields_of(std::string_view device) const {
  const std::string stem(normalized(device));
  std::vector<std::pair<Slot, std::string_view>> fields;
  for (auto next = held_by_name_.lower_bound(stem);
       next != held_by_name_.end() && next->first.starts_with(stem); ++next) {
    const std::string_view rest = std::string_view(next->first).substr(stem.size());
    if (rest.empty() || rest.starts_with('.'))
      fields.emplace_back(next->second, rest.empty() ? sole_field : rest.substr(1));
  }
  return fields;
}

std::vector<Slot> SensorTable::held_sensors_of(std::string_view device) const {
  std::vector<Slot> slots;
  for (const auto& [slot, field] : held_fields_of(device)) slots.push_back(slot);
  return slots;
}

void SensorTable::add_name(const Campus& campus, Slot sensor, const std::string& spelling) {
  Name name = name_by(campus, id_of(sensor), sensor, spelling);
  if (!sensors_[sensor].former_ids.empty()) name.formers = &former_names_.emplace_back();
  for (const SensorId id : sensors_[sensor].former_ids)
    former_names_.back().push_back(name_by(campus, id, sensor, spelling));

  Names& index = has_departed(sensor) ? departed_by_name_ : by_name_;
  const auto& [own_form, entry] = names_.emplace_back(spelling, name);
  index[own_form] = &entry;
  max_name_bytes_ = std::max(max_name_bytes_, 3 * spelling.size());
  // A stored campus may have one name in two forms, so the very same bytes win.
  if (!is_ascii(spelling)) index.try_emplace(names_.emplace_back(normalized(spelling), name).first, &entry);
}

const SensorTable::Name* SensorTable::find_in(const Names& names, std::string_view name) {
  auto found = names.find({name.data(), name.size()});
  if (found == names.end() && !is_ascii(name)) found = names.find(normalized(name));
  return found == names.end() ? nullptr : found->second;
}

const SensorTable::Name* SensorTable::find_name(std::string_view name) const {
  return find_in(by_name_, name);
}

const std::string* SensorTable::find_alias_of_other(std::string_view name) const {
  if (aliases_of_others_.empty()) return nullptr;
  const auto found = aliases_of_others_.find(normalized(name));
  return found == aliases_of_others_.end() ? nullptr : &found->second;
}

std::optional<SensorTable::Match> SensorTable::match(const Name* as_device, std::string_view device,
                                                     std::string_view field, std::string& storage) const {
  return match_in(by_name_, as_device, device, field, storage);
}

std::optional<SensorTable::Match> SensorTable::match_former(std::string_view device, std::string_view field,
                                                            std::string& storage) const {
  const Name* const departed = find_in(departed_by_name_, device);
  if (const auto match = match_in(departed_by_name_, departed, device, field, storage)) return match;
  const Name* const name = departed != nullptr ? departed : find_name(device);
  if (name == nullptr || name->formers == nullptr) return std::nullopt;
  if (field.ends_with(".value")) field = field.substr(0, field.rfind('.'));
  const auto is_its_metric = [&](const Name& former) { return former.metric->name() == field; };
  return std::ranges::any_of(*name->formers, is_its_metric) ? std::optional(Match{*name, false, true})
                                                            : std::nullopt;
}

std::optional<SensorTable::Match> SensorTable::match_in(const Names& names, const Name* as_device,
                                                        std::string_view device, std::string_view field,
                                                        std::string& storage) const {
  while (true) {
    if (as_device != nullptr && (field == sole_field || field == as_device->metric->name()))
      return Match{*as_device};
    // A long device must not be copied for each of its fields.
    const bool may_fit = device.size() + (field == sole_field ? 0 : field.size()) <= max_name_bytes_;
    if (const Name* const found = may_fit ? find_in(names, full_name(device, field, storage)) : nullptr)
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
