#pragma once

#include "gateway/host/sensor_choice.h"

namespace grove::gateway {

// What a host has been told to serve. Those of one journal differ if their options have changed since they
// met.
struct Task {
  std::string gateway;
  SensorChoice choice;
  std::uint32_t campus_version = 0;
  std::uint64_t sensor_count = 0;  // In that version.

  GROVE_FIELDS(gateway, choice, campus_version, sensor_count)
};

// The coded tasks of a host's peers.
struct OtherTasks {
  Bytes of_primary;  // Empty unless it follows one that has told it.
  std::vector<Bytes> of_staying;

  bool operator==(const OtherTasks&) const = default;
};

// How a host's task compares with those.
struct TaskFit {
  TaskFit() = default;
  TaskFit(const Task& own, const OtherTasks& others, const Campus& campus);

  Bytes coded;                 // Its own.
  bool lacks_sensors = false;  // These two are as in an Intent.
  bool has_unserved_sensors = false;
  bool is_of_other_gateway = false;  // It shares neither its name nor a sensor with its primary.
  // Each of the two has sensors that the other lacks, so whichever leads would leave some unserved.
  bool clashes_with_primary = false;
};

}  // namespace grove::gateway
