#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"
#include "model/campus/campus.h"

namespace grove {

// Some readings of one metric, in steps above its min.
struct StepSums {
  std::uint64_t count = 0;
  Uint128 sum = 0;
  Uint128 sum_squares = 0;
};

// In the metric's unit. Each is the double nearest to the exact value, or nothing with too few readings.
struct Statistics {
  std::optional<double> mean;
  std::optional<double> variance;
  std::optional<double> sample_variance;
};

double nearest_double(std::string_view decimal);

// Turns one metric's sums into its unit. It works in 128 bits, and takes ExactSums where those are too few.
class UnitConverter {
 public:
  explicit UnitConverter(const Metric& metric);

  // Exact decimals such as 42.50 and 903.2500: sums have the metric's decimals, and squares twice as many.
  void append_sum(std::string& out, const StepSums& sums) const;
  void append_sum_squares(std::string& out, const StepSums& sums) const;

  // The doubles nearest to those.
  double nearest_sum(const StepSums& sums) const;
  double nearest_sum_squares(const StepSums& sums) const;

  Statistics statistics(const StepSums& sums) const;
  // The same mean, for a reader of millions. It needs a reading, and no squares.
  double nearest_mean(const StepSums& sums) const {
    if (sums.count > max_exact_count_) return *statistics(sums).mean;
    const auto count = static_cast<std::int64_t>(sums.count);
    return static_cast<double>(count * static_cast<std::int64_t>(min_units_) +
                               static_cast<std::int64_t>(sums.sum) * static_cast<std::int64_t>(step_units_)) /
           static_cast<double>(count * units_per_one_);
  }

 private:
  Int128 sum_units(const StepSums& sums) const;
  Int128 sum_squares_units(const StepSums& sums) const;

  Metric metric_;
  std::uint32_t scale_;
  Int128 min_units_;
  Int128 step_units_;
  std::uint64_t max_narrow_count_ = 0;  // Up to this count, nothing overflows.
  std::uint64_t max_exact_count_ = 0;   // Up to this one, doubles hold both terms of a mean exactly.
  std::int64_t units_per_one_ = 1;
};

}  // namespace grove
