#pragma once

#include <vector>

#include "model/moments/partial.h"
#include "protocol/ledger/cohorts.h"

namespace grove {

// For each sensor, the first round that it has neither reported nor skipped. A sensor's rounds are taken
// strictly in order, so "disjoint from what the round holds" is a comparison of rounds.
class Frontiers {
 public:
  enum class Fit : std::uint8_t { fits, early, conflicts };
  struct Check {
    Fit fit = Fit::conflicts;
    SensorId behind = 0;  // When early: a sensor that has yet to reach the partial.
  };

  Check check(const Partial& partial) const;
  // Only for a partial that fits.
  void take(const Partial& partial);

  // New sensors are expected from `first_round` on.
  void grow(std::size_t sensor_count, Round first_round);
  // A sensor's partials are taken only while it has an incarnation other than 0. It is expected meanwhile.
  void set_incarnation(SensorId sensor, std::uint64_t incarnation);
  void set_expected(SensorId sensor, bool expected) { cohorts_.set_expected(sensor, expected); }
  void raise(SensorId sensor, Round round);
  // Rounds become final as far as every expected sensor has spoken, and no further than `limit`.
  void finalize(Round limit = no_round) {
    final_below_ = std::max(final_below_, std::min(spoken_below(), limit));
  }
  // A supplement has put readings into these rounds.
  void note_taken(RoundRange rounds) { taken_end_ = std::max(taken_end_, rounds.end); }

  std::size_t size() const { return cohorts_.size(); }
  Round frontier(SensorId sensor) const { return cohorts_.round_of(sensor); }
  bool expected(SensorId sensor) const { return cohorts_.expected(sensor); }
  bool leased(SensorId sensor) const { return incarnation_[sensor] != 0; }
  // Every expected sensor has reported or skipped the rounds before this.
  Round spoken_below() const;
  // How far the foremost sensor is past those rounds.
  Round lead() const { return std::max(cohorts_.spread().highest, spoken_below()) - spoken_below(); }
  Round reached_by(std::size_t sensor_count) const { return cohorts_.reached_by(sensor_count); }
  Round final_below() const { return final_below_; }
  Round highest() const { return std::max(taken_end_, final_below_); }

  void save(ByteWriter& out) const;
  void load(ByteReader& in);

 private:
  bool has_fenced(const Cover& cover) const;

  Cohorts cohorts_;
  std::vector<std::uint64_t> incarnation_;
  Round final_below_ = 0;
  Round taken_end_ = 0;
};

}  // namespace grove
