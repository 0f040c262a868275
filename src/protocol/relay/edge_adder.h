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

  const RowLayout& layout() const { return layout_; }
  std::uint32_t sensor_count() const { return static_cast<std::uint32_t>(ids_.size()); }
  // Record the rounds from rounds.first for as long as the cover stays the same, up to rounds.end.
  // Without single_skips it names only those that skip all of them. Throws MalformedInput for a value out of
  // range.
  // The waves are in order of shift. A sensor that comes in waves is not named while more may follow.
  void add_up(const Readings& readings, RoundRange rounds, Partial& partial, bool single_skips = true,
              std::span<const WaveReadings> waves = {});
  // One partial for each run of rounds with the same sensors. Throws MalformedInput.
  std::vector<Partial> add_up(std::span<const LateReading> readings) const;

 private:
  struct Run {
    LeaseRun lease;
    std::uint32_t first_position = 0;
    std::size_t first_column = 0;
    unsigned columns_each = 0;
  };

  const Run& run_of(std::uint32_t position) const;
  Partial add_up_run(std::span<const LateReading> readings, std::size_t per_round) const;
  void choose_cover(Round round);
  // The same rows, or a copy that lacks the cells which the grant lists as taken. Valid until the next call.
  const Cell* without_taken(const Cell* rows, RoundRange rounds) const;
  // For a partial that has its rounds and cover. These two return how many readings they added.
  std::size_t add_rows(const Cell* rows, Partial& partial) const;
  template <class Word>
  std::size_t add_series(const Cell* rows, std::size_t series, Partial& partial) const;
  void find_extremes(const Cell* rows, Partial& partial) const;
  void count_bands(const Cell* rows, Partial& partial) const;
  void add_waves(std::span<const WaveReadings> waves, Partial& partial);
  void note_late_sensors(const Cell* rows, RoundRange rounds, Round shift);
  void list_skips(const Cell* rows, bool single_skips, Partial& partial) const;

  std::vector<SensorId> ids_;
  std::vector<Run> runs_;
  RowLayout layout_;
  std::uint64_t incarnation_;
  bool has_formers_ = false;  // Any of its runs.

  // Sensors that earlier sources spoke for join the cover at their start.
  CoverRef cover_;
  RoundRange cover_rounds_;
  std::vector<std::vector<std::uint32_t>> runs_by_series_;

  // By column: the row until which its skips may be readings that are yet to come. Empty before any wave.
  std::vector<Round> late_until_;
  Round any_late_until_ = 0;
};

}  // namespace grove
