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

}  // namespace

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
