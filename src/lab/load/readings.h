#pragma once

#include <span>
#include <string>
#include <vector>

#include "lab/check/census.h"
#include "lab/load/load_options.h"
#include "model/campus/campus.h"

namespace grove::load {

// The untidy load.
inline constexpr double dead_share = 0.01;
inline constexpr double skipped_share = 0.001;
inline constexpr double late_share = 0.005;
inline constexpr Micros least_lateness = 30 * millisecond;
inline constexpr Micros most_lateness = 400 * millisecond;

struct LoadSensor {
  SensorId id = 0;
  check::SeriesKey series = 0;
  std::uint64_t steps = 0;
  bool dead = false;
};

// The sensors of one source.
struct Lane {
  SegmentId segment = 0;
  std::string building;
  std::vector<LoadSensor> sensors;
  Micros lateness = 0;
};

// The segment's tag "building", or else its home relay.
std::string building_of(const Campus& campus, SegmentId id);

// A segment's lanes. The first is on time, and each late sensor has one of its own, since a source submits
// whole rounds. Empty for a segment with no sensors.
std::vector<Lane> lanes_of(const Campus& campus, const check::Census& census, SegmentId segment,
                           const LoadOptions& options);

// Every reading is a function of the seed, its round, its sensor and the source's life, so none is stored.
class Readings {
 public:
  // A source that replaces another has the next life: other values, and the same skips.
  Readings(const LoadOptions& options, unsigned life);

  // Writes a value or no_reading for each sensor, and returns their fingerprint.
  check::Fingerprint fill(Round round, std::span<const LoadSensor> sensors,
                          std::span<std::uint64_t> values) const;

 private:
  template <class Draw>
  check::Fingerprint fill_with(Round round, std::span<const LoadSensor> sensors,
                               std::span<std::uint64_t> values, Draw draw) const;

  std::uint64_t value_key_;
  std::uint64_t skip_key_;
  bool untidy_;
  bool plausible_;
};

}  // namespace grove::load
