#pragma once

#include <vector>

#include "moments/partial.h"

namespace grove {

// For each sensor, the first round that it has neither reported nor skipped. A sensor's rounds are taken
// strictly in order, so "disjoint from what the round holds" is one comparison for each sensor.
class Frontiers {
 public:
  enum class Fit : std::uint8_t { fits, early, conflicts };
  struct Check {
    Fit fit = Fit::conflicts;
    SensorId behind = 0;  // When early: a sensor that has yet to reach the partial.
  };

  Check check(const Partial& partial) const;
  // Requires that the partial fits.
  void take(const Partial& partial);

  // New sensors are expected from `first_round` on.
  void grow(std::size_t sensor_count, Round first_round);
  // A sensor's partials are taken only while it has an incarnation other than 0.
  void set_incarnation(SensorId sensor, std::uint64_t incarnation) { incarnation_[sensor] = incarnation; }
  void set_expected(SensorId sensor, bool expected) { expected_[sensor] = expected ? 1 : 0; }
  void raise(SensorId sensor, Round round) { frontier_[sensor] = std::max(frontier_[sensor], round); }
  void finalize();

  std::size_t size() const { return frontier_.size(); }
  Round frontier(SensorId sensor) const { return frontier_[sensor]; }
  bool expected(SensorId sensor) const { return expected_[sensor] != 0; }
  bool leased(SensorId sensor) const { return incarnation_[sensor] != 0; }
  Round final_below() const { return final_below_; }
  Round highest() const { return std::max(taken_end_, final_below_); }
  bool is_consistent() const { return incarnation_.size() == size() && expected_.size() == size(); }

  GROVE_FIELDS(frontier_, incarnation_, expected_, final_below_, taken_end_)

 private:
  std::vector<Round> frontier_;
  std::vector<std::uint64_t> incarnation_;
  std::vector<std::uint8_t> expected_;
  Round final_below_ = 0;
  Round taken_end_ = 0;
  SensorId last_lowest_ = 0;  // While this sensor stays behind, finalize need not look at the others.
};

}  // namespace grove
