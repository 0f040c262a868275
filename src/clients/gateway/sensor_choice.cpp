#include "clients/gateway/sensor_choice.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include "base/errors.h"

namespace grove::gateway {
namespace {

bool matches(const std::vector<std::string>& patterns, const std::string& name) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    return pattern == name || ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  });
}

std::vector<std::string> sensor_patterns(const GatewayEntry& gateway) {
  constexpr std::string_view joined = "--sensors=";
  std::vector<std::string> patterns;
  bool is_pattern = false;
  for (const std::string& word : gateway.options) {
    if (word.starts_with('-')) {
      is_pattern = word == "--sensors" || word.starts_with(joined);
      if (word.starts_with(joined)) patterns.push_back(word.substr(joined.size()));
    } else if (is_pattern) {
      patterns.push_back(word);
    }
  }
  return patterns;
}

}  // namespace

bool names_gateway_for(const Campus& campus, const std::vector<SensorId>& sensors) {
  if (sensors.empty()) return false;
  const std::string& segment = campus.segments[campus.sensors[sensors.front()].segment].name;
  return std::ranges::any_of(campus.gateways, [&](const GatewayEntry& gateway) {
    if (!matches(gateway.segments, segment)) return false;
    const std::vector<std::string> patterns = sensor_patterns(gateway);
    return std::ranges::any_of(sensors, [&](SensorId id) {
      const Sensor& sensor = campus.sensors[id];
      return !sensor.retired() && (patterns.empty() || matches(patterns, sensor.name));
    });
  });
}

std::vector<SensorId> SensorChoice::in(const Campus& campus) const {
  std::vector<SensorId> chosen;
  for (const Segment& segment : campus.segments) {
    if (!matches(segments, segment.name)) continue;
    std::ranges::copy_if(segment.sensors, std::back_inserter(chosen), [&](SensorId sensor) {
      return sensors.empty() || matches(sensors, campus.sensors[sensor].name);
    });
  }
  std::ranges::sort(chosen);
  return chosen;
}

void SensorChoice::check(const Campus& campus) const {
  for (const std::string& pattern : segments) {
    const auto was_given = [&](const Sensor& sensor) {
      return sensor.retired() && matches({pattern}, campus.segments[sensor.segment].name) &&
             (sensors.empty() || matches(sensors, sensor.name));
    };
    if (std::ranges::none_of(campus.sensors, was_given))
      SensorChoice{{pattern}, sensors}.check_in_service(campus);
  }
}

void SensorChoice::check_in_service(const Campus& campus) const {
  for (const std::string& pattern : segments) {
    const auto is_named = [&](const Segment& segment) {
      return !segment.relays.empty() && matches({pattern}, segment.name);
    };
    if (std::ranges::none_of(campus.segments, is_named))
      throw UserError(fmt::format("the campus has no segment '{}'", pattern));
    if (SensorChoice{{pattern}, sensors}.in(campus).empty())
      throw UserError(fmt::format("the segment '{}' has no sensor for this gateway", pattern));
  }
}

}  // namespace grove::gateway
