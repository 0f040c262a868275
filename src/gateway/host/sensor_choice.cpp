#include "gateway/host/sensor_choice.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "model/campus/patterns.h"

namespace grove::gateway {

bool names_gateway_for(const Campus& campus, SensorId sensor) {
  const Sensor& own = campus.sensors[sensor];
  return std::ranges::any_of(campus.gateways, [&](const GatewayEntry& gateway) {
    if (!matches_any(gateway.segments, campus.segments[own.segment].name)) return false;
    const std::vector<std::string> patterns = sensor_patterns(gateway);
    return patterns.empty() || matches_any(patterns, own.name);
  });
}

std::vector<SensorId> SensorChoice::in(const Campus& campus) const {
  return in(campus, SegmentIndex(campus));
}

std::vector<SensorId> SensorChoice::in(const Campus& campus, const SegmentIndex& index) const {
  std::vector<SensorId> chosen;
  for (const SegmentId id : index.matching(segments)) {
    std::ranges::copy_if(campus.segments[id].sensors, std::back_inserter(chosen), [&](SensorId sensor) {
      return sensors.empty() || matches_any(sensors, campus.sensors[sensor].name);
    });
  }
  std::ranges::sort(chosen);
  return chosen;
}

void SensorChoice::check(const Campus& campus) const {
  const SegmentIndex index(campus);
  for (const std::string& pattern : segments) {
    const auto was_given = [&](const Sensor& sensor) {
      return sensor.retired() && matches_any({pattern}, campus.segments[sensor.segment].name) &&
             (sensors.empty() || matches_any(sensors, sensor.name));
    };
    if (std::ranges::none_of(campus.sensors.stored(), was_given))
      SensorChoice{{pattern}, sensors}.check_in_service(campus, index);
  }
}

void SensorChoice::check_in_service(const Campus& campus, const SegmentIndex& index) const {
  for (const std::string& pattern : segments) {
    const auto is_in_service = [&](SegmentId id) { return !campus.segments[id].relays.empty(); };
    if (std::ranges::none_of(index.matching({pattern}), is_in_service)) {
      throw UserError(fmt::format("{} has no segment '{}'",
                                  campus.is_slice() ? "this machine's part of the campus" : "the campus",
                                  pattern));
    }
    if (SensorChoice{{pattern}, sensors}.in(campus, index).empty())
      throw UserError(fmt::format("the segment '{}' has no sensor for this gateway", pattern));
  }
}

}  // namespace grove::gateway
