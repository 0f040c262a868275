#pragma once

#include <span>
#include <string>
#include <vector>

#include "lab/check/census.h"
#include "lab/load/load_options.h"
#include "model/campus/campus.h"

namespace grove::load {

struct LoadSensor {
  SensorId id = 0;
  check::SeriesKey series = 0;
  std::uint64_t steps = 0;
  bool dead = false;
  std::span<const std::uint64_t> trace;  // What it replays, if the values are a file's.
};

// The sensors of one source.
struct Lane {
  SegmentId segment = 0;
  std::string building;
  std::vector<LoadSensor> sensors;
  Micros lateness = 0;
  std::vector<Micros> loggers;       // Their periods.
  std::optional<Micros> round_trip;  // To the collector, on wide links.
};

// The segment's tag "building", or else its home relay.
std::string building_of(const Campus& campus, SegmentId id);

// A segment's lanes. The first is on time, and each late sensor has one of its own, since a source submits
// whole rounds. Empty for a segment with no sensors.
std::vector<Lane> lanes_of(const Campus& campus, const check::Census& census, SegmentId segment,
                           const LoadOptions& options);

}  // namespace grove::load
