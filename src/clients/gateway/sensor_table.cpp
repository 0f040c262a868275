#include "clients/gateway/sensor_table.h"

#include <fmt/format.h>

#include "clients/gateway/sample.h"

namespace grove::gateway {

SensorTable::SensorTable(const Campus& campus, std::span<const SensorId> sensors,
                         const std::map<std::string, std::string>& aliases) {
  for (const SensorId id : sensors) {
    const Metric& metric = campus.metric_of(id);
    by_name_[campus.sensors[id].name] = static_cast<Slot>(sensors_.size());
    sensors_.push_back({campus.sensors[id].name, metric.name,
                        fmt::format("{}+{}*{} {}", to_string(metric.min), to_string(metric.resolution),
                                    metric.steps, metric.unit)});
    parsers_.emplace_back(metric);
  }
  const auto own_names = by_name_;
  for (const auto& [alias, sensor] : aliases) {
    if (const auto found = own_names.find(sensor); found != own_names.end()) by_name_[alias] = found->second;
  }
}

std::optional<Slot> SensorTable::find(std::string_view device, std::string_view field) const {
  auto found = by_name_.find(device);
  if (found != by_name_.end() && (field == sole_field || field == sensors_[found->second].metric)) {
    return found->second;
  }
  found = by_name_.find(full_name(device, field));
  if (found == by_name_.end()) return std::nullopt;
  return found->second;
}

std::string SensorTable::full_name(std::string_view device, std::string_view field) {
  std::string name(device);
  if (field != sole_field) name.append(".").append(field);
  return name;
}

}  // namespace grove::gateway
