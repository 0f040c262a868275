#include "clients/gateway/sensor_table.h"

#include "model/campus/names.h"

namespace grove::gateway {

SensorTable::SensorTable(const Campus& campus, std::span<const SensorId> sensors,
                         const std::map<std::string, std::string>& aliases, Mappings mappings)
    : mappings_(std::move(mappings)) {
  for (const SensorId id : sensors) {
    const Metric& metric = campus.metric_of(id);
    const std::string& name = campus.sensors[id].name;
    const MetricReader& reader = metrics_.try_emplace(metric.name, metric).first->second;
    names_[name] = {static_cast<Slot>(sensors_.size()), &reader, unit_in_name(name)};
    sensors_.push_back({name, metric.name, id});
  }
  const TextMap<Name> own_names = names_;
  for (const auto& [alias, sensor] : aliases) {
    if (const Name* own = find_in(own_names, sensor))
      names_[alias] = {own->sensor, own->metric, unit_in_name(alias)};
  }
  // A stored campus may have one name in two forms, so the very same bytes win.
  for (const auto& [name, entry] : TextMap<Name>(names_)) {
    if (!is_ascii(name)) names_.try_emplace(normalized(name), entry);
  }
}

const SensorTable::Name* SensorTable::find_name(std::string_view name) const {
  const Name* const found = find_in(names_, name);
  return found != nullptr || is_ascii(name) ? found : find_in(names_, normalized(name));
}

std::optional<SensorTable::Match> SensorTable::match(const Name* as_device, std::string_view device,
                                                     std::string_view field, std::string& storage) const {
  while (true) {
    if (as_device != nullptr && (field == sole_field || field == as_device->metric->name()))
      return Match{*as_device};
    if (const Name* const found = find_name(full_name(device, field, storage))) return Match{*found, true};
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
