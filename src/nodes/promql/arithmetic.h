#pragma once

#include <cmath>
#include <limits>
#include <span>

// The ways of adding up that functions and aggregations share. Comparisons and rankings turn on the last bit,
// so each rounds where Prometheus does.
namespace grove::promql {

inline constexpr double not_a_number = std::numeric_limits<double>::quiet_NaN();
inline constexpr double infinity = std::numeric_limits<double>::infinity();

// Neumaier's summation.
struct CarefulSum {
  void add(double term) {
    const double next = rough + term;
    lost += std::abs(rough) >= std::abs(term) ? (rough - next) + term : (term - next) + rough;
    rough = next;
  }
  double total() const { return std::isinf(rough) ? rough : rough + lost; }

  double rough = 0;
  double lost = 0;
};

// What the `count`th value adds to the mean of the earlier ones. An infinite mean stays, unless the value is
// the other infinity or no number.
inline double change_of_mean(double mean, double value, double count) {
  if (std::isinf(mean) && (value == mean || std::isfinite(value))) return 0;
  return value / count - mean / count;
}

// A NaN gives way to any number.
inline double lower_of(double kept, double value) { return value < kept || std::isnan(kept) ? value : kept; }
inline double higher_of(double kept, double value) { return value > kept || std::isnan(kept) ? value : kept; }

// Between the two nearest values, of which a NaN is the lowest. It reorders them, and needs at least one.
double quantile_of(double share, std::span<double> values);

}  // namespace grove::promql
