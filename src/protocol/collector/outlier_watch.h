#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/collector/sample_board.h"
#include "protocol/ledger/prepared_campus.h"

namespace grove {

// What is usual among the sensors of one series, in steps. A few wrong sensors move neither figure.
struct Peers {
  std::uint64_t median = 0;
  double tolerance = 0;

  // Of those that have a recent sample. Nothing if they are too few to outvote one.
  static std::optional<Peers> of(std::span<const SensorId> sensors, const SampleBoard& board,
                                 const Campus& campus, Micros now);
  // In tolerances, so over 1 is far.
  double distance(std::uint64_t steps) const;
};

// By series, those in service.
std::vector<std::vector<SensorId>> sensors_by_series(const Campus& campus);

struct Outlier {
  Sample latest;
  std::uint64_t median = 0;
  Round since = 0;  // Its samples have been far from this round on.
  double distance = 0;
};

// Finds the sensors whose samples stay far from their peers'.
class OutlierWatch {
 public:
  static constexpr Micros least_time = 120 * second;

  // Judges the next few series, so that no call takes long on any campus.
  void advance(const PreparedCampus& prepared, const SampleBoard& board, Micros now);
  // The farthest first.
  std::vector<Outlier> outliers() const;

 private:
  void judge(std::span<const SensorId> sensors, const SampleBoard& board, Micros now);

  std::shared_ptr<const Campus> campus_;
  SeriesRuns runs_;  // In order of series.
  std::size_t next_run_ = 0;
  std::map<SensorId, Outlier> far_;
};

}  // namespace grove
