#include "model/campus/statistics.h"

#include <algorithm>
#include <charconv>
#include <limits>

#include "model/campus/exact_sums.h"
#include "model/campus/value_parser.h"

namespace grove {
namespace {

// The double nearest to a value that `estimate` is within a few roundings of, if that leaves no doubt.
std::optional<double> certain_double(long double estimate) {
  const long double doubt = estimate * 8 * std::numeric_limits<long double>::epsilon();
  const auto low = static_cast<double>(estimate - doubt);
  return low == static_cast<double>(estimate + doubt) ? std::optional(low) : std::nullopt;
}

ExactSums widen(const Metric& metric, const StepSums& sums) {
  return {metric, sums.count, sums.sum, sums.sum_squares};
}

double nearest_to(Decimal number) {
  // Up to these both terms are exact, so their quotient is rounded once.
  constexpr Int128 max_units = Int128{1} << 53;
  constexpr std::uint32_t max_scale = 18;
  if (number.units > max_units || number.units < -max_units || number.scale > max_scale)
    return nearest_double(to_string(number));
  return static_cast<double>(static_cast<std::int64_t>(number.units)) /
         static_cast<double>(static_cast<std::int64_t>(power_of_ten(number.scale)));
}

// The variance in steps, times the square of the count.
Uint128 spread_of(const StepSums& sums) { return sums.count * sums.sum_squares - sums.sum * sums.sum; }

// Doubles hold whole numbers exactly up to 2^53, so their quotients are rounded once. Nothing for larger
// ones.
std::optional<Statistics> small_statistics(std::uint64_t readings, Int128 sum_units, Uint128 spread,
                                           Int128 step_units, std::uint32_t scale) {
  constexpr std::int64_t exact_below = std::int64_t{1} << 53;
  constexpr std::uint32_t max_scale = 7;
  if (scale > max_scale || readings >= exact_below || spread >= exact_below || step_units >= exact_below ||
      sum_units >= exact_below || sum_units <= -exact_below)
    return std::nullopt;
  const auto exact = [](Int128 number) { return static_cast<double>(static_cast<std::int64_t>(number)); };
  const double count = exact(readings);
  const double unit = exact(power_of_ten(scale));
  // A product that was rounded is no less than the limit.
  const double deviations = exact(static_cast<Int128>(spread)) * exact(step_units) * exact(step_units);
  const double divisor = count * unit * unit;
  if (deviations >= exact_below || divisor * count >= exact_below) return std::nullopt;
  return Statistics{exact(sum_units) / (count * unit), deviations / (divisor * count),
                    readings > 1 ? std::optional(deviations / (divisor * (count - 1))) : std::nullopt};
}

}  // namespace

double nearest_double(std::string_view decimal) {
  double number = 0;
  std::from_chars(decimal.data(), decimal.data() + decimal.size(), number);
  return number;
}

UnitConverter::UnitConverter(const Metric& metric)
    : metric_(metric),
      scale_(value_of(metric, 0).scale),
      min_units_(value_of(metric, 0).units),
      step_units_(value_of(metric, 1).units - min_units_) {
  constexpr auto max_64 = std::numeric_limits<std::uint64_t>::max();
  const Int128 largest = std::max(-min_units_, value_of(metric, metric.steps).units);
  if (largest > max_64 / 2) return;
  max_exact_count_ = static_cast<std::uint64_t>((Int128{1} << 53) / std::max(largest, power_of_ten(scale_)));
  units_per_one_ = static_cast<std::int64_t>(power_of_ten(scale_));
  // count * largest^2 must fit for the sum of squares, and (count * steps)^2 for the variance.
  const Int128 for_squares = (Int128{1} << 126) / (largest * largest);
  max_narrow_count_ = static_cast<std::uint64_t>(std::min<Int128>(for_squares, max_64 / metric.steps));
}

Int128 UnitConverter::sum_units(const StepSums& sums) const {
  return sums.count * min_units_ + static_cast<Int128>(sums.sum) * step_units_;
}

Int128 UnitConverter::sum_squares_units(const StepSums& sums) const {
  // The terms may wrap around, but their total fits.
  const auto min = static_cast<Uint128>(min_units_);
  const auto step = static_cast<Uint128>(step_units_);
  return static_cast<Int128>((sums.count * min + 2 * step * sums.sum) * min + step * step * sums.sum_squares);
}

void UnitConverter::append_sum(std::string& out, const StepSums& sums) const {
  if (sums.count > max_narrow_count_) {
    out += widen(metric_, sums).sum();
  } else {
    append_decimal(out, {sum_units(sums), scale_});
  }
}

void UnitConverter::append_sum_squares(std::string& out, const StepSums& sums) const {
  if (sums.count > max_narrow_count_) {
    out += widen(metric_, sums).sum_squares();
  } else {
    append_decimal(out, {sum_squares_units(sums), 2 * scale_});
  }
}

double UnitConverter::nearest_sum(const StepSums& sums) const {
  if (sums.count > max_narrow_count_) return nearest_double(widen(metric_, sums).sum());
  return nearest_to({sum_units(sums), scale_});
}

double UnitConverter::nearest_sum_squares(const StepSums& sums) const {
  if (sums.count > max_narrow_count_) return nearest_double(widen(metric_, sums).sum_squares());
  return nearest_to({sum_squares_units(sums), 2 * scale_});
}

Statistics UnitConverter::statistics(const StepSums& sums) const {
  if (sums.count == 0) return {};
  if (sums.count <= max_narrow_count_) {
    if (const auto small =
            small_statistics(sums.count, sum_units(sums), spread_of(sums), step_units_, scale_))
      return *small;
    const auto count = static_cast<long double>(sums.count);
    const auto unit = static_cast<long double>(power_of_ten(scale_));
    const long double step = static_cast<long double>(step_units_) / unit;
    const long double deviations = static_cast<long double>(spread_of(sums)) * step * step / count;
    const Statistics quick{certain_double(static_cast<long double>(sum_units(sums)) / (count * unit)),
                           certain_double(deviations / count),
                           sums.count > 1 ? certain_double(deviations / (count - 1)) : std::nullopt};
    if (quick.mean && quick.variance && (quick.sample_variance || sums.count == 1)) return quick;
  }
  return widen(metric_, sums).statistics();
}

}  // namespace grove
