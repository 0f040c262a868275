#include "clients/devices/sparkplug/definitions.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"

namespace grove::sparkplug {
namespace {

// Each member repeats its template's name and may inherit its unit, so a short birth can stand for much text.
constexpr std::size_t max_text_bytes = std::size_t{16} << 20;

// The specification's own metrics, which are no measurements.
bool is_control(std::string_view name) {
  return name == "bdSeq" || name.starts_with("Node Control/") || name.starts_with("Device Control/");
}

std::string name_of_unknown(std::uint64_t alias) { return fmt::format("#{}", alias); }

// From 128 on, the same bits are a negative number in one of the signed types.
bool needs_type(const Scalar& value) {
  const auto* const bits = std::get_if<std::uint64_t>(&value);
  return bits != nullptr && *bits >= 128;
}

}  // namespace

Definitions::Definitions(const Payload& birth, const Definitions* node) {
  for (const Metric& metric : birth.metrics) {
    if (metric.is_definition) templates_[metric.name] = metric;
  }
  define(birth.metrics, {}, node != nullptr ? *node : *this);
}

void Definitions::define(const std::vector<Metric>& metrics, const Place& place, const Definitions& node) {
  for (const Metric& metric : metrics) {
    if (metric.name.empty() || metric.is_definition) continue;
    const std::string name = place.folder + metric.name;
    if (metric.alias) {
      // An alias that two metrics share stands for neither.
      const auto [known, is_new] = by_alias_.try_emplace(*metric.alias, name);
      if (known->second != name) known->second = name_of_unknown(*metric.alias);
    }
    std::vector<const Metric*> models;
    std::string_view template_name = metric.template_name;
    for (const Metric* const outer : place.models) {
      const auto model = std::ranges::find(outer->members, metric.name, &Metric::name);
      if (model == outer->members.end()) continue;
      models.push_back(&*model);
      if (template_name.empty()) template_name = model->template_name;
    }
    for (const Definitions* const owner : {static_cast<const Definitions*>(this), &node}) {
      const auto model = owner->templates_.find(std::string(template_name));
      if (model == owner->templates_.end()) continue;
      models.push_back(&model->second);
      break;
    }
    std::uint32_t data_type = metric.data_type;
    std::string_view unit = metric.unit;
    for (const Metric* const model : models) {
      if (data_type == 0) data_type = model->data_type;
      if (unit.empty()) unit = model->unit;
    }
    if (unit.empty()) unit = place.unit;
    text_bytes_ += name.size() + unit.size();
    require_format(text_bytes_ <= max_text_bytes,
                   "its metrics' whole names and units come to more than 16 MiB");
    if (metric.is_template) {
      define(metric.members, {name + '/', unit, std::move(models)}, node);
    } else {
      by_name_[name] = {data_type, std::string(unit)};
    }
  }
}

bool Definitions::fits(const std::vector<Metric>& metrics) const {
  return std::ranges::all_of(metrics, [&](const Metric& metric) {
    if (!metric.alias) return fits(metric.members);
    const auto known = by_alias_.find(*metric.alias);
    if (known == by_alias_.end()) return !metric.name.empty() && fits(metric.members);
    const bool is_shared = known->second.starts_with('#');
    if (metric.name.empty() && has_other_type(known->second, metric.data_type)) return false;
    return (is_shared || known->second.ends_with(metric.name)) && fits(metric.members);
  });
}

bool Definitions::has_other_type(const std::string& metric, std::uint32_t data_type) const {
  if (data_type == 0) return false;
  const auto known = by_name_.find(metric);
  return known != by_name_.end() && known->second.data_type != 0 && known->second.data_type != data_type;
}

std::string Definitions::name_of(const Metric& metric, const std::string& folder) const {
  if (!metric.name.empty() || !metric.alias) return folder + metric.name;
  const auto known = by_alias_.find(*metric.alias);
  return known != by_alias_.end() ? known->second : name_of_unknown(*metric.alias);
}

Definitions::Units Definitions::for_each_value(const Payload& payload, const Visit& visit) {
  Units changed;
  visit_all(payload.metrics, "", {}, visit, changed);
  return changed;
}

void Definitions::visit_all(const std::vector<Metric>& metrics, const std::string& folder, const Value& outer,
                            const Visit& visit, Units& changed) {
  for (const Metric& metric : metrics) {
    if (metric.is_definition) continue;
    const std::string name = name_of(metric, folder);
    Value value{.name = name,
                .quality = metric.quality.empty() ? outer.quality : metric.quality,
                .unix_ms = metric.unix_ms.value_or(0) != 0 ? metric.unix_ms : outer.unix_ms,
                .is_historical = metric.is_historical || outer.is_historical};
    if (metric.is_template) {
      visit_all(metric.members, name + '/', value, visit, changed);
      continue;
    }
    if (is_control(name)) continue;
    if (const auto known = by_name_.find(name); known != by_name_.end()) {
      const Definition& definition = known->second;
      if (!metric.unit.empty() && metric.unit != definition.unit)
        change_unit(name, changed[name] = metric.unit);
      const std::uint32_t data_type = metric.data_type != 0 ? metric.data_type : definition.data_type;
      if (data_type == 0 && needs_type(metric.value)) value.problem = "its birth gives it no data type";
      value.unit = definition.unit;
      value.text = to_text(metric.value, data_type);
    } else {
      value.problem = "its birth does not describe it";
    }
    visit(value);
  }
}

void Definitions::change_unit(const std::string& metric, const std::string& unit) {
  by_name_[metric].unit = later_units_[metric] = unit;
}

void Definitions::for_each_name(const std::function<void(std::string_view)>& visit) const {
  for (const auto& [name, definition] : by_name_) visit(name);
}

}  // namespace grove::sparkplug
