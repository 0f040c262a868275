#include "clients/devices/sparkplug/definitions.h"

#include <fmt/format.h>

#include <algorithm>

namespace grove::sparkplug {
namespace {

// The specification's own metrics, which are no measurements.
bool is_control(std::string_view name) {
  return name == "bdSeq" || name.starts_with("Node Control/") || name.starts_with("Device Control/");
}

std::string name_of_unknown(std::uint64_t alias) { return fmt::format("#{}", alias); }

}  // namespace

void Definitions::define(const std::vector<Metric>& metrics, const std::string& folder) {
  for (const Metric& metric : metrics) {
    if (metric.name.empty()) continue;
    const std::string name = folder + metric.name;
    if (metric.alias) {
      // An alias that two metrics share stands for neither.
      const auto [known, is_new] = by_alias_.try_emplace(*metric.alias, name);
      if (known->second != name) known->second = name_of_unknown(*metric.alias);
    }
    if (metric.is_template) {
      define(metric.members, name + '/');
    } else {
      by_name_[name] = {metric.data_type, metric.unit};
    }
  }
}

bool Definitions::has_aliases_of(const std::vector<Metric>& metrics) const {
  return std::ranges::all_of(metrics, [&](const Metric& metric) {
    return (!metric.name.empty() || !metric.alias || by_alias_.contains(*metric.alias)) &&
           has_aliases_of(metric.members);
  });
}

std::string Definitions::name_of(const Metric& metric, const std::string& folder) const {
  if (!metric.name.empty() || !metric.alias) return folder + metric.name;
  const auto known = by_alias_.find(*metric.alias);
  return known != by_alias_.end() ? known->second : name_of_unknown(*metric.alias);
}

void Definitions::for_each_value(const Payload& payload, const Visit& visit) {
  visit_all(payload.metrics, "", {}, visit);
}

void Definitions::visit_all(const std::vector<Metric>& metrics, const std::string& folder, const Value& outer,
                            const Visit& visit) {
  for (const Metric& metric : metrics) {
    const std::string name = name_of(metric, folder);
    Value value{.name = name,
                .unit = metric.unit,
                .quality = metric.quality.empty() ? outer.quality : metric.quality,
                .unix_ms = metric.unix_ms.value_or(0) != 0 ? metric.unix_ms : outer.unix_ms,
                .is_historical = metric.is_historical || outer.is_historical};
    if (metric.is_template) {
      visit_all(metric.members, name + '/', value, visit);
    } else if (!is_control(name)) {
      std::uint32_t data_type = metric.data_type;
      if (const auto known = by_name_.find(name); known != by_name_.end()) {
        Definition& definition = known->second;
        if (!metric.unit.empty()) definition.unit = metric.unit;
        if (data_type == 0) data_type = definition.data_type;
        value.unit = definition.unit;
      }
      value.text = to_text(metric.value, data_type);
      visit(value);
    }
  }
}

void Definitions::for_each_name(const std::function<void(std::string_view)>& visit) const {
  for (const auto& [name, definition] : by_name_) visit(name);
}

}  // namespace grove::sparkplug
