#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "model/campus/unit.h"
#include "model/campus/value_parser.h"

namespace grove {

// A value as a file or a device states it.
struct Measurement {
  std::string_view text;  // A number. A unit after it, as in "21.5 °C", wins over `unit`.
  std::string_view unit;  // Empty if none is stated, which means the metric's.
  char decimal_mark = '.';
  Decimal factor{1, 0};  // Multiplies the number, before the unit applies.
  // The sensor's, if it has one. It applies after `factor`, and a stated unit must agree with it.
  const Calibration* calibration = nullptr;

  bool is_as_sent() const { return factor == Decimal{1, 0} && calibration == nullptr; }
};

// Turns one metric's measurements into steps. Conversions are exact, and only the result is rounded.
class MeasurementParser {
 public:
  explicit MeasurementParser(const Metric& metric);

  // Refuses as ValueParser does, or as wrong_unit.
  ParsedValue parse(const Measurement& measurement) {
    if (measurement.unit.empty() && measurement.is_as_sent()) {
      const ParsedValue value = values_.parse(measurement.text, measurement.decimal_mark);
      if (value.refusal != Verdict::not_a_number) return value;
    }
    return parse_with_unit(measurement);
  }

  const Unit* known_unit() const { return known_unit_; }

  // Why parse() gave wrong_unit, naming both units.
  std::string describe_wrong_unit(const Measurement& measurement) const;

 private:
  struct Conversion {
    std::string spelling;
    bool needless = false;
    const Unit* from = nullptr;  // Null if it cannot be converted.
  };

  ParsedValue parse_with_unit(const Measurement& measurement);
  bool may_multiply(const Measurement& measurement) const;
  bool contradicts(std::string_view stated_unit, const Calibration& calibration) const;
  bool is_sent_as_error_code(std::string_view text, const Measurement& measurement, bool keeps_unit) const;
  const Conversion& conversion_from(std::string_view unit);

  ValueParser values_;
  ValueParser sentinels_;   // Knows only the error codes that are out of range.
  std::uint32_t decimals_;  // Enough to tell which step is the nearest.
  // A metric with no unit takes the first that is stated, and refuses others: its values must not mix.
  std::string unit_;
  const Unit* known_unit_;
  bool has_no_unit_;
  std::vector<Conversion> conversions_;  // The latest few.
};

}  // namespace grove
