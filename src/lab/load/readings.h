#pragma once

#include <span>
#include <vector>

#include "lab/load/lane.h"

namespace grove::load {

// A lane's readings. Each is a function of the seed, its round, its sensor and the source's life, so none is
// stored.
class Readings {
 public:
  // Keeps the span. A source that replaces another has the next life: other values, and the same skips.
  Readings(std::span<const LoadSensor> sensors, const LoadOptions& options, unsigned life);

  // Makes the readings of `round`, and returns their fingerprint.
  check::Fingerprint make(Round round);
  // Those last made: steps or no_reading for each sensor.
  std::span<const std::uint64_t> values() const { return std::span(values_).first(sensors_.size()); }
  // The fingerprint of some of those last made.
  check::Fingerprint fingerprint_of(std::size_t first_sensor, std::size_t end_sensor) const;

  // Without AVX-512, the compiler would take wider vectors apart number by number.
  static constexpr std::size_t block_size = 4;

  // Sensors that are drawn at once. A value is base + swing + a whole number below spread.
  struct alignas(64) Block {
    std::uint64_t position[block_size] = {};  // In the random sequences.
    std::int64_t base[block_size] = {};
    double spread[block_size] = {};
    std::uint64_t skip_below[block_size] = {};  // Of 2^63.
  };

 private:
  // Neighbours that are of one series.
  struct Run {
    std::uint32_t first = 0;
    std::uint32_t end = 0;
    std::uint32_t first_block = 0;
    std::uint32_t swing_phase = 0;
    check::SeriesKey series = 0;
    std::int64_t steps = 0;
    double swing_steps = 0;
    bool sums_fit_64_bits = false;
  };

  void add_run(std::uint32_t first, std::uint32_t end, const LoadOptions& options);
  void follow_traces(Round round);
  check::Fingerprint draw_runs(Round round);
  check::Sums sums_of(std::size_t first_sensor, std::size_t end_sensor) const;

  std::span<const LoadSensor> sensors_;
  std::uint64_t value_key_;
  std::uint64_t skip_key_;
  bool draws_skips_;
  std::vector<Run> runs_;
  std::vector<Block> blocks_;
  std::vector<std::size_t> trace_starts_;  // By sensor, if the values are a file's.
  Round round_ = 0;
  std::vector<std::uint64_t> values_;  // With room for the last block.
};

}  // namespace grove::load
