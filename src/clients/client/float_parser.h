#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <concepts>
#include <limits>
#include <vector>

#include "clients/client/coded_steps.h"
#include "model/campus/value_parser.h"

namespace grove {

// Gives a float the steps of the shortest decimal that it prints as. Arithmetic settles the values that it
// cannot get wrong, and the text settles those near a tie, an error code or an end of the range.
class FloatParser {
 public:
  explicit FloatParser(const Metric& metric)
      : text_(metric),
        without_codes_(without_codes(metric)),
        steps_per_unit_(1 / to_double(metric.resolution)),
        lowest_(to_double(metric.min) * steps_per_unit_),
        highest_(static_cast<double>(metric.steps)),
        magnitude_(std::abs(lowest_) + highest_ + 1) {
    for (const Decimal code : metric.error_codes) codes_.push_back(position_of(to_double(code)));
  }

  ParsedValue parse(std::string_view decimal) const {
    ParsedValue value = text_.parse(decimal);
    if (value.refusal != Verdict::error_code) [[likely]]
      return value;
    if (const ParsedValue plain = without_codes_.parse(decimal); !plain.refusal)
      value.steps = coded + plain.steps;
    return value;
  }

  template <std::floating_point Float>
  ParsedValue parse(Float value) const {
    // The decimal is within half an epsilon of the value, and the arithmetic rounds a dozen times at most.
    constexpr double error =
        std::numeric_limits<Float>::epsilon() + 16 * std::numeric_limits<double>::epsilon();
    const double position = position_of(value);
    // Subnormal numbers have a greater relative error, but are far below any resolution.
    if (position > -0.5 && position < highest_ + 0.5 && error * magnitude_ < 0.5) [[likely]] {
      const auto step = static_cast<std::int64_t>(position + 0.5);  // NOLINT(bugprone-incorrect-roundings)
      const auto is_near = [&](double code) { return std::abs(position - code) < 2; };
      if (std::abs(position - static_cast<double>(step)) < 0.5 - error * magnitude_ &&
          std::ranges::none_of(codes_, is_near)) [[likely]] {
        return {static_cast<std::uint64_t>(step)};
      }
    }
    char digits[32];
    return parse(std::string_view(digits, fmt::format_to(digits, "{}", value)));
  }

 private:
  static Metric without_codes(Metric metric) {
    metric.error_codes.clear();
    return metric;
  }
  double position_of(double value) const { return value * steps_per_unit_ - lowest_; }

  ValueParser text_;
  ValueParser without_codes_;
  // All but the first are in steps.
  double steps_per_unit_;
  double lowest_;  // From zero.
  double highest_;
  double magnitude_;
  std::vector<double> codes_;
};

}  // namespace grove
