#pragma once

#include <cstdint>
#include <optional>

#include "model/campus/statistics.h"

namespace grove {

// Which of a round's or a window's rows a reader wants.
struct RowChoice {
  enum class By : std::uint8_t { mean, variance };

  bool only_complete = false;
  std::size_t top = 0;  // Unless it is 0, only so many rows of each metric and unit, in order of rank.
  By by = By::mean;
  bool lowest_first = false;
  std::optional<Decimal> quantile;  // Rows then name the band that holds it.

  // Rows come in rising order of it. Nothing for a row without a reading.
  std::optional<double> rank_of(const Statistics& statistics) const {
    const std::optional<double> value = by == By::mean ? statistics.mean : statistics.variance;
    return value && !lowest_first ? -*value : value;
  }
};

}  // namespace grove
