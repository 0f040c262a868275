#pragma once

#include <vector>

#include "model/moments/lease.h"
#include "protocol/wire/late_readings.h"
#include "protocol/wire/readings.h"

namespace grove {

// Turns one source's raw readings into partials.
class EdgeAdder {
 public:
  // Throws MalformedInput if the grant is not for these sensors.
  EdgeAdder(const SensorSet& sensors, const Grant& grant);

  std::size_t row_bytes() const { return row_bytes_; }
  std::uint32_t sensor_count() const { return static_cast<std::uint32_t>(ids_.size()); }
  // Throws MalformedInput unless the rows are whole and skipped cells hold 0.
  void check(const Readings& readings) const;
  // Sums the rounds from rounds.first for as long as the cover stays the same, up to rounds.end.
  // Throws MalformedInput for a value out of range.
  void add_up(const Readings& readings, RoundRange rounds, Partial& partial);
  // One partial for each run of rounds with the same sensors. Throws MalformedInput.
  std::vector<Partial> add_up(std::span<const LateReading> readings) const;

 private:
  struct Run {
    LeaseRun lease;
    std::uint32_t first_position = 0;
    std::size_t first_bit = 0;
    unsigned bits = 0;
  };

  const Run& run_of(std::uint32_t position) const;
  Partial add_up_run(std::span<const LateReading> readings, std::size_t per_round) const;
  void choose_cover(Round round);
  void copy_skips(const Readings& readings, Partial& partial) const;

  std::vector<SensorId> ids_;
  std::vector<Run> runs_;
  std::size_t row_bytes_ = 0;
  std::uint64_t incarnation_;

  // Sensors that earlier sources spoke for join the cover at their start.
  CoverRef cover_;
  RoundRange cover_rounds_;
  std::vector<std::vector<std::uint32_t>> runs_by_series_;
};

}  // namespace grove
