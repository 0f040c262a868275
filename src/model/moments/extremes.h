#pragma once

#include <cstdint>
#include <limits>

#include "base/units.h"

namespace grove {

// The lowest and the highest of some readings, in steps, and whose they are. A tie goes to the lowest id, so
// the order of merging does not matter.
struct Extremes {
  static constexpr SensorId nobody = std::numeric_limits<SensorId>::max();

  std::uint64_t min = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t max = 0;
  SensorId min_sensor = nobody;
  SensorId max_sensor = nobody;

  static Extremes of(std::uint64_t steps, SensorId sensor) { return {steps, steps, sensor, sensor}; }

  bool empty() const { return min_sensor == nobody; }

  void merge(const Extremes& other) {
    if (other.min < min || (other.min == min && other.min_sensor < min_sensor)) {
      min = other.min;
      min_sensor = other.min_sensor;
    }
    if (other.max > max || (other.max == max && other.max_sensor < max_sensor)) {
      max = other.max;
      max_sensor = other.max_sensor;
    }
  }

  // Whether these could be different without `part`, which is of readings that are among them.
  bool may_come_from(const Extremes& part) const {
    return !part.empty() && ((part.min == min && part.min_sensor == min_sensor) ||
                             (part.max == max && part.max_sensor == max_sensor));
  }

  bool operator==(const Extremes&) const = default;
};

// Covers and leases store a metric's steps with this bit if it has extremes, so other metrics pay no byte.
inline constexpr std::uint64_t extremes_flag = std::uint64_t{1} << 54;

template <class HasSteps>
std::uint64_t flagged_steps(const HasSteps& part) {
  return part.steps | (part.has_extremes ? extremes_flag : 0);
}

template <class HasSteps>
void set_flagged_steps(HasSteps& part, std::uint64_t flagged) {
  part.steps = flagged & ~extremes_flag;
  part.has_extremes = (flagged & extremes_flag) != 0;
}

}  // namespace grove
