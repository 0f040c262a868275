#include <absl/time/time.h>
#include <fmt/format.h>

#include "model/campus/campus_file.h"
#include "model/campus/json_value.h"

namespace grove {
namespace {

template <class Items, class Write>
std::string join(const Items& items, std::string_view separator, Write write) {
  std::string text;
  for (const auto& item : items) text.append(text.empty() ? "" : separator).append(write(item));
  return text;
}

template <class Items, class Write>
std::string lines(const Items& items, Write write) {
  return fmt::format("[\n    {}\n  ]", join(items, ",\n    ", write));
}

std::string write_names(const std::vector<std::string>& names) {
  return fmt::format("[{}]", join(names, ", ", json_string));
}

std::string write_dictionary(const Tags& pairs) {
  const auto write_pair = [](const auto& pair) {
    return json_string(pair.first) + ": " + json_string(pair.second);
  };
  return fmt::format("{{{}}}", join(pairs, ", ", write_pair));
}

std::string write_tags(const Tags& tags) {
  return tags.empty() ? "" : ", \"tags\": " + write_dictionary(tags);
}

std::string in_unit(Micros duration, std::uint32_t scale) {
  return to_string(*parse_decimal(to_string({duration, scale})));
}

std::string write_duration(std::string_view key, std::optional<Micros> duration, std::uint32_t scale) {
  if (!duration) return "";
  return fmt::format("  \"{}\": {},\n", key, in_unit(*duration, scale));
}

std::string write_hold(std::optional<Micros> hold) {
  return hold ? ", \"hold_s\": " + in_unit(*hold, 6) : "";
}

std::string write_numbers(std::string_view key, const std::vector<Decimal>& numbers) {
  if (numbers.empty()) return "";
  return fmt::format(R"(, "{}": [{}])", key, join(numbers, ", ", [](Decimal one) { return to_string(one); }));
}

std::string write_metric(const CampusFile::MetricEntry& metric) {
  return fmt::format(
      R"({{"name": {}, "unit": {}, "min": {}, "max": {}, "resolution": {}{}{}{}{}{}{}}})",
      json_string(metric.name), json_string(metric.unit), to_string(metric.min), to_string(metric.max),
      to_string(metric.resolution), write_numbers("error_codes", metric.error_codes), write_hold(metric.hold),
      metric.has_extremes ? R"(, "extremes": true)" : "", write_numbers("bands", metric.bands),
      metric.kind == MetricKind::plain ? "" : fmt::format(R"(, "kind": "{}")", name_of(metric.kind)),
      metric.per_sensor ? R"(, "per_sensor": true)" : "");
}

std::string write_link(const CampusFile::LinkEntry& link) {
  return fmt::format(R"({{"a": {}, "b": {}, "mbps": {:.12g}}})", json_string(link.a), json_string(link.b),
                     link.mbps);
}

std::string write_calibration(const Calibration& calibration) {
  std::string fields;
  if (!calibration.unit.empty()) fields += ", \"unit\": " + json_string(calibration.unit);
  if (calibration.scale != Decimal{1, 0}) fields += ", \"scale\": " + to_string(calibration.scale);
  if (calibration.offset.units != 0) fields += ", \"offset\": " + to_string(calibration.offset);
  return fields;
}

std::string write_sensor(const CampusFile::SensorEntry& sensor) {
  return fmt::format(R"({{"name": {}, "metric": {}{}{}{}{}}})", json_string(sensor.name),
                     json_string(sensor.metric),
                     sensor.count ? fmt::format(", \"count\": {}", *sensor.count) : "",
                     write_tags(sensor.tags), write_hold(sensor.hold), write_calibration(sensor.calibration));
}

std::string write_segment(const CampusFile::SegmentEntry& segment) {
  return fmt::format("{{\"name\": {}, \"relays\": {}, \"mbps\": {:.12g}{}, \"sensors\": [\n      {}]}}",
                     json_string(segment.name), write_names(segment.relays), segment.mbps,
                     write_tags(segment.tags), join(segment.sensors, ",\n      ", write_sensor));
}

std::string write_gateway(const GatewayEntry& gateway) {
  const std::string hosts = gateway.hosts.empty() ? R"("host": )" + json_string(gateway.host)
                                                  : R"("hosts": )" + write_names(gateway.hosts);
  return fmt::format(R"({{"name": {}, {}, "segments": {}, "options": {}}})", json_string(gateway.name), hosts,
                     write_names(gateway.segments), write_names(gateway.options));
}

}  // namespace

std::string_view name_of(MetricKind kind) {
  return kind == MetricKind::additive ? "additive" : kind == MetricKind::counter ? "counter" : "plain";
}

std::optional<MetricKind> metric_kind_named(std::string_view name) {
  for (const MetricKind kind : {MetricKind::plain, MetricKind::additive, MetricKind::counter}) {
    if (name == name_of(kind)) return kind;
  }
  return std::nullopt;
}

std::string origin_text(Micros unix_time) {
  return absl::FormatTime("%Y-%m-%d%ET%H:%M:%E*SZ", absl::FromUnixMicros(unix_time), absl::UTCTimeZone());
}

std::string to_json(const CampusFile& file) {
  std::string json = fmt::format("{{\n  \"name\": {},\n", json_string(file.name));
  if (file.origin) json += fmt::format("  \"origin\": \"{}\",\n", origin_text(*file.origin));
  json += write_duration("round_ms", file.round_period, 3);
  json += write_duration("grace_s", file.grace, 6);
  json += write_duration("outage_s", file.outage, 6);
  json += write_duration("retention_s", file.retention, 6);
  json += write_duration("minute_retention_s", file.minute_retention, 6);
  json += write_duration("hour_retention_s", file.hour_retention, 6);
  if (!file.backup_folder.empty())
    json += fmt::format("  \"backup_folder\": {},\n", json_string(file.backup_folder));
  json += fmt::format("  \"metrics\": {},\n", lines(file.metrics, write_metric));
  json += fmt::format("  \"group_by\": {},\n", write_names(file.group_by));
  json += fmt::format("  \"collector\": {},\n", json_string(file.collector));
  if (!file.addresses.empty())
    json += fmt::format("  \"addresses\": {},\n", write_dictionary(file.addresses));
  if (!file.gateways.empty())
    json += fmt::format("  \"gateways\": {},\n", lines(file.gateways, write_gateway));
  json += fmt::format("  \"relays\": {},\n", lines(file.relays, json_string));
  json += fmt::format("  \"links\": {},\n", lines(file.links, write_link));
  json += fmt::format("  \"segments\": {}\n}}\n", lines(file.segments, write_segment));
  return json;
}

}  // namespace grove
