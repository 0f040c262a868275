#pragma once

#include "base/errors.h"
#include "model/campus/bacnet_point.h"
#include "model/campus/modbus_point.h"

namespace grove::gateway {

// Nothing if the sensor is not polled.
inline std::optional<Micros> poll_period(const Campus& campus, SensorId id) {
  const Tags& own = campus.tag_sets[campus.sensors[id].own_tags];
  const Tags& of_segment = campus.segments[campus.sensors[id].segment].tags;
  try {
    if (const auto point = modbus_point_of(own, of_segment)) return point->period;
    if (const auto point = bacnet::point_of(own, of_segment)) return point->period;
  } catch (const UserError&) {
    return std::nullopt;  // An earlier release stored these tags unchecked.
  }
  return std::nullopt;
}

// Only for a sensor that has a period.
inline bool is_subscribed(const Campus& campus, SensorId id) {
  const Tags& own = campus.tag_sets[campus.sensors[id].own_tags];
  const Tags& of_segment = campus.segments[campus.sensors[id].segment].tags;
  const auto point = modbus_point_of(own, of_segment) ? std::nullopt : bacnet::point_of(own, of_segment);
  return point && point->subscribes;
}

}  // namespace grove::gateway
