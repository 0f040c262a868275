#pragma once

#include <cmath>

#include "results/calendar.h"
#include "results/meter_rows.h"

namespace grove {

// What the sensors of an additive metric draw together in some rounds.
struct Load {
  long double units = 0;  // The sum of the readings, as in LoadScale.
  std::uint64_t readings = 0;
  std::uint64_t rounds = 0;  // With a reading.
  double peak = -INFINITY;
  // Retention has dropped the rounds that would tell these.
  bool lacks_rounds = false;
  bool lacks_peak = false;

  Load& operator+=(const Load& other);
};

// The intervals of a demand. With a length of 0, a peak is that of single rounds.
struct Demand {
  Micros length = 0;
  Calendar calendar;
};

// By window, and within that by group. It takes summaries where they account for all of a group's readings,
// and otherwise reads single rounds. Throws store::DamagedBlock and Cancelled.
std::vector<Load> read_loads(const MeterRows& rows, const Demand& demand);

}  // namespace grove
