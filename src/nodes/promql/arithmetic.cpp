#include "nodes/promql/arithmetic.h"

#include <algorithm>

namespace grove::promql {

double quantile_of(double share, std::span<double> values) {
  if (std::isnan(share)) return not_a_number;
  if (share < 0 || share > 1) return std::copysign(infinity, share);
  const auto is_lower = [](double one, double other) {
    return std::isnan(one) ? !std::isnan(other) : one < other;
  };
  const double rank = share * static_cast<double>(values.size() - 1);
  const auto lower = values.begin() + static_cast<std::ptrdiff_t>(rank);
  std::nth_element(values.begin(), lower, values.end(), is_lower);
  const auto upper = lower + 1 == values.end() ? lower : std::min_element(lower + 1, values.end(), is_lower);
  const double weight = rank - std::floor(rank);
  return *lower * (1 - weight) + *upper * weight;
}

}  // namespace grove::promql
