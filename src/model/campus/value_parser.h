#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "grove/verdict.h"
#include "model/campus/campus.h"

namespace grove {

struct ParsedValue {
  std::uint64_t steps = 0;
  std::optional<Verdict> refusal;  // not_a_number, error_code or out_of_range.
};

// Turns one metric's readings from decimal text into steps above its min, without floating point.
class ValueParser {
 public:
  explicit ValueParser(const Metric& metric);

  // Rounds to the nearest step, and a tie to the even one. The range is checked after rounding.
  // Takes any number of digits, a sign, an exponent and spaces around it all.
  ParsedValue parse(std::string_view text, char decimal_mark = '.') const;

 private:
  std::optional<std::int64_t> plain_units(std::string_view text, char decimal_mark) const;
  ParsedValue parse_any(std::string_view text, char decimal_mark) const;
  std::optional<std::uint64_t> nearest_step(const NumberText& number) const;
  bool is_error_code(const NumberText& number, std::optional<std::uint64_t> step) const;

  struct ErrorCode {
    Decimal value;
    std::optional<std::uint64_t> step;
  };

  // Units are one digit finer than the metric's own numbers, so that half a step is whole.
  std::uint32_t scale_;
  Int128 min_units_;
  Int128 max_units_;
  Int128 step_units_;
  std::uint64_t steps_;
  bool fits_64_bits_;
  std::vector<ErrorCode> error_codes_;
};

// The value of a reading, in the metric's unit and with as many decimals as its min and resolution need.
Decimal value_of(const Metric& metric, std::uint64_t steps);

}  // namespace grove
