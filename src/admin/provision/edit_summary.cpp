#include "admin/provision/edit_summary.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

namespace grove::admin {
namespace {

constexpr std::size_t max_names_shown = 8;

// All that the file says of each entry in service, by name.
using Entries = std::map<std::string, std::string>;

std::string seconds(Micros duration) { return fmt::format("{}", static_cast<double>(duration) / second); }

Entries settings_of(const Campus& campus) {
  return {{"name", campus.name},
          {"grace_s", seconds(campus.grace)},
          {"outage_s", seconds(campus.outage)},
          {"retention_s", seconds(campus.retention)},
          {"minute_retention_s", seconds(campus.minute_retention)},
          {"hour_retention_s", seconds(campus.hour_retention)},
          {"backup_folder", campus.backup_folder},
          {"group_by", fmt::format("{}", campus.group_by)}};
}

Entries relays_of(const Campus& campus) {
  Entries relays;
  for (const Node& node : campus.nodes) {
    if (!node.retired) relays.try_emplace(node.name);
  }
  return relays;
}

Entries addresses_of(const Campus& campus) { return campus.addresses; }

Entries gateways_of(const Campus& campus) {
  Entries gateways;
  for (const GatewayEntry& gateway : campus.gateways)
    gateways[gateway.name] =
        fmt::format("{} {} {}", gateway.hosts.empty() ? gateway.host : fmt::to_string(gateway.hosts),
                    gateway.segments, gateway.options);
  return gateways;
}

Entries links_of(const Campus& campus) {
  Entries links;
  for (const Link& link : campus.links) {
    const auto [low, high] = std::minmax(link.a, link.b);
    links[campus.nodes[low].name + " - " + campus.nodes[high].name] = fmt::to_string(link.mbps);
  }
  return links;
}

Entries segments_of(const Campus& campus) {
  Entries segments;
  for (const Segment& segment : campus.segments) {
    if (segment.relays.empty()) continue;
    segments[segment.name] = fmt::format("{} {} {}", segment.relays, segment.mbps, segment.tags);
  }
  return segments;
}

Entries metrics_of(const Campus& campus) {
  Entries metrics;
  for (const Series& series : campus.series) {
    const Metric& metric = campus.metrics[series.metric];
    if (series.sensor_count == 0 || metrics.contains(metric.name)) continue;
    std::string& said = metrics[metric.name] =
        fmt::format("{} {} {}", series.metric, to_string(metric.max), metric.has_extremes);
    for (const Decimal code : metric.error_codes) said += fmt::format(" {}", to_string(code));
  }
  return metrics;
}

Entries sensors_of(const Campus& campus) {
  Entries sensors;
  for (const Sensor& sensor : campus.sensors) {
    if (sensor.retired()) continue;
    std::string& said = sensors[sensor.name] =
        fmt::format("{} {} {} {}", sensor.series, sensor.segment, sensor.own_tags, sensor.hold);
    if (const auto& own = sensor.calibration)
      said += fmt::format(" {} {} {}", to_string(own->scale), to_string(own->offset), own->unit);
  }
  return sensors;
}

void describe(std::string_view kind, const Entries& before, const Entries& after,
              std::vector<std::string>& lines) {
  std::map<std::string_view, std::vector<std::string_view>> names_by_verb;
  for (const auto& [name, said] : before) {
    if (!after.contains(name)) names_by_verb["retired"].push_back(name);
  }
  for (const auto& [name, said] : after) {
    const auto earlier = before.find(name);
    if (earlier == before.end()) {
      names_by_verb["added"].push_back(name);
    } else if (earlier->second != said) {
      names_by_verb["changed"].push_back(name);
    }
  }
  for (auto& [verb, names] : names_by_verb) {
    const std::size_t count = names.size();
    names.resize(std::min(count, max_names_shown));
    lines.push_back(fmt::format("{} {} ({}): {}{}", kind, verb, count, fmt::join(names, ", "),
                                count > names.size() ? ", ..." : ""));
  }
}

}  // namespace

std::vector<std::string> describe_edit(const Campus& current, const Campus& next) {
  std::vector<std::string> lines;
  const Entries settings = settings_of(current);
  for (const auto& [field, value] : settings_of(next)) {
    if (settings.at(field) != value)
      lines.push_back(fmt::format("{}: {} -> {}", field, settings.at(field), value));
  }
  for (const auto& [kind, entries_of] : {std::pair{"metrics", &metrics_of},
                                         {"relays", &relays_of},
                                         {"addresses", &addresses_of},
                                         {"gateways", &gateways_of},
                                         {"links", &links_of},
                                         {"segments", &segments_of},
                                         {"sensors", &sensors_of}}) {
    describe(kind, entries_of(current), entries_of(next), lines);
  }
  return lines;
}

std::optional<std::string> results_deleted_by(const Campus& current, const Campus& next) {
  struct Setting {
    Micros Campus::* time;
    const char* key;
    const char* kept;
  };
  std::vector<std::string> losses;
  for (const auto [time, key, kept] :
       {Setting{&Campus::retention, "retention_s", "rounds"},
        {&Campus::minute_retention, "minute_retention_s", "summaries by the minute"},
        {&Campus::hour_retention, "hour_retention_s", "summaries by the hour and day"}}) {
    if (next.*time == 0 || (current.*time != 0 && next.*time >= current.*time)) continue;
    losses.push_back(
        fmt::format(R"("{}" deletes {} after {} s, and now they are kept {})", key, kept, seconds(next.*time),
                    current.*time == 0 ? "for ever" : fmt::format("for {} s", seconds(current.*time))));
  }
  if (losses.empty()) return std::nullopt;
  return fmt::to_string(fmt::join(losses, "; "));
}

}  // namespace grove::admin
