#pragma once

#include <cstdint>
#include <optional>

#include "model/campus/statistics.h"

namespace grove {

// Which of a round's or a window's rows a reader wants.
struct RowChoice {
  enum class By : std::uint8_t { mean, variance, total, peak, integral, increase };

  bool only_complete = false;
  std::size_t top = 0;  // Unless it is 0, only so many rows of each metric and unit, in order of rank.
  By by = By::mean;
  bool lowest_first = false;
  std::optional<Decimal> quantile;  // Rows then name the band that holds it.
  bool with_meters = true;          // Rows of additive metrics and of counters have their further figures.
  Micros demand = 0;  // Unless it is 0, a peak is the highest total of the intervals of this length.
  bool demand_counts_from_monday = false;

  // Rows come in rising order of it. Nothing for a row without a reading.
  std::optional<double> rank_of(const Statistics& statistics) const {
    return rank_of(by == By::mean ? statistics.mean : statistics.variance);
  }
  std::optional<double> rank_of(std::optional<double> value) const {
    return value && !lowest_first ? -*value : value;
  }
  bool ranks_meters() const { return by != By::mean && by != By::variance; }
};

}  // namespace grove
