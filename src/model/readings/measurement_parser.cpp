#include "model/readings/measurement_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>

#include "model/campus/json_value.h"
#include "model/moments/bits.h"
#include "model/readings/recall.h"
#include "model/readings/vocabulary.h"

namespace grove {
namespace {

using Integer =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

constexpr std::size_t max_remembered_units = 8;
constexpr std::size_t max_converted_digits = 400;
// Past this a number is out of every range, or nearer to zero than any resolution.
constexpr std::int64_t max_exponent = 2 * max_converted_digits;
constexpr Unit same_as_metric;
const Calibration no_calibration;

// A whole number of 128 bits that knows when it may have overflowed. Nearly all conversions fit into it, and
// are then many times as fast as with an Integer.
class Bounded {
 public:
  Bounded(Int128 value) : value_(value), bits_(bits_of(value)) {}  // NOLINT(google-explicit-constructor)

  static Bounded overflowed() { return {0, max_bits + 1}; }
  bool has_overflowed() const { return bits_ > max_bits; }
  Int128 value() const { return value_; }

  friend Bounded operator*(Bounded one, Bounded other) {
    return one.bits_ + other.bits_ > max_bits ? overflowed() : Bounded(one.value_ * other.value_);
  }
  friend Bounded operator+(Bounded one, Bounded other) {
    return one.has_overflowed() || other.has_overflowed() ? overflowed() : Bounded(one.value_ + other.value_);
  }

 private:
  // The sum of two such numbers still has room.
  static constexpr unsigned max_bits = 125;

  Bounded(Int128 value, unsigned bits) : value_(value), bits_(bits) {}
  static unsigned bits_of(Int128 value) {
    return bits_to_hold(static_cast<Uint128>(value < 0 ? -value : value));
  }

  Int128 value_;
  unsigned bits_;
};

template <class Number>
Number ten_to(std::int64_t exponent) {
  if constexpr (std::is_same_v<Number, Bounded>) {
    return exponent <= max_decimal_digits ? Bounded(power_of_ten(exponent)) : Bounded::overflowed();
  } else {
    return pow(Number(10), static_cast<unsigned>(exponent));
  }
}

// All that is done to a number on its way into the metric's unit.
struct Formula {
  Decimal factor;
  const Calibration& calibration;
  const Unit& from;
  const Unit& to;
  std::uint32_t decimals = 0;

  // The top and the bottom of a fraction that is the exact result, times ten to the `decimals`.
  template <class Number>
  std::pair<Number, Number> apply(const NumberText& number) const {
    Number top(0);
    for (const std::string_view part : {number.whole, number.fraction}) {
      for (const char digit : part) top = top * 10 + (digit - '0');
    }
    top = top * (number.negative ? -factor.units : factor.units) * calibration.scale.units;
    const std::int64_t exponent =
        std::clamp(number.exponent - std::ssize(number.fraction) - factor.scale - calibration.scale.scale,
                   -max_exponent, max_exponent);
    top = top * ten_to<Number>(std::max<std::int64_t>(exponent, 0));
    auto bottom = ten_to<Number>(std::max<std::int64_t>(-exponent, 0));

    if (const Decimal offset = calibration.offset; offset.units != 0) {
      top = top * power_of_ten(offset.scale) + bottom * offset.units;
      bottom = bottom * power_of_ten(offset.scale);
    }
    top = top * from.multiplier + bottom * from.offset;
    bottom = bottom * from.divisor;
    top = top * to.divisor + bottom * -to.offset;
    return {top * ten_to<Number>(decimals), bottom * to.multiplier};
  }
};

// With `decimals` decimals, and one more unless they are exact, so it rounds as the exact result would.
std::string converted(const NumberText& number, const Formula& formula) {
  std::string text;
  if (const auto [top, bottom] = formula.apply<Bounded>(number);
      !top.has_overflowed() && !bottom.has_overflowed()) {
    const Int128 size = top.value() < 0 ? -top.value() : top.value();
    const Int128 quotient = size / bottom.value();
    if (top.value() < 0) text += '-';
    append_decimal(text, {quotient, formula.decimals});
    if (quotient * bottom.value() != size) text += '1';
    return text;
  }

  const auto [top, bottom] = formula.apply<Integer>(number);
  Integer quotient;
  Integer remainder;
  divide_qr(abs(top), bottom, quotient, remainder);
  std::string digits;
  for (; quotient != 0; quotient /= 10) digits += static_cast<char>('0' + integer_modulus(quotient, 10));
  std::ranges::reverse(digits);
  append_digits(text, top < 0, digits, formula.decimals);
  if (remainder != 0) text += '1';
  return text;
}

Metric with_sentinels_only(Metric metric) {
  const std::vector<Decimal> codes = std::exchange(metric.error_codes, {});
  const ValueParser range(metric);
  for (const Decimal code : codes) {
    if (range.parse(to_string(code)).refusal) metric.error_codes.push_back(code);
  }
  return metric;
}

}  // namespace

MeasurementParser::MeasurementParser(const Metric& metric)
    : values_(metric),
      sentinels_(with_sentinels_only(metric)),
      // ValueParser compares error codes to 8 more digits.
      decimals_(std::max({metric.min.scale, metric.max.scale, metric.resolution.scale}) + 8),
      unit_(metric.unit),
      known_unit_(find_unit(unit_)),
      has_no_unit_(unit_.empty()) {}

ParsedValue MeasurementParser::parse_with_unit(const Measurement& measurement) {
  const auto [text, own_unit] = split_off_unit(measurement.text);
  const auto number = NumberText::scan(text, measurement.decimal_mark);
  if (!number || (unit_.empty() && !own_unit.empty() && find_unit(own_unit) == nullptr))
    return {0, Verdict::not_a_number};
  std::string_view unit = own_unit.empty() ? measurement.unit : own_unit;
  const bool is_no_unit = own_unit.find_first_of("0123456789.,:-/") == 0;  // As in 1.2.3 or 12:30.
  const ParsedValue unconvertible{0, is_no_unit ? Verdict::not_a_number : Verdict::wrong_unit};
  const Calibration& calibration =
      measurement.calibration != nullptr ? *measurement.calibration : no_calibration;
  if (calibration.unit.empty() && may_multiply(measurement)) return unconvertible;
  // A declaration is the remedy for a code or a word that Grove does not know.
  if (own_unit.empty() && !calibration.unit.empty() && recall<find_unit>(unit) == nullptr) unit = {};
  if (contradicts(unit, calibration)) return unconvertible;
  if (!calibration.unit.empty()) unit = calibration.unit;
  const Conversion& conversion = conversion_from(unit);
  if (conversion.needless && measurement.is_as_sent()) return values_.parse(text, measurement.decimal_mark);
  if (!conversion.needless && conversion.from == nullptr) return unconvertible;
  if (text.size() > max_converted_digits) return {0, Verdict::not_a_number};
  if (is_sent_as_error_code(text, measurement, conversion.needless)) return {0, Verdict::error_code};
  return values_.parse(converted(
      *number, {measurement.factor, calibration, conversion.needless ? same_as_metric : *conversion.from,
                conversion.needless ? same_as_metric : *known_unit_, decimals_}));
}

// Dashboards shorten a count of 1,200 to 1.20 K.
bool MeasurementParser::may_multiply(const Measurement& measurement) const {
  return has_no_unit_ && (is_among({"k", "m", "g", "mi"}, split_off_unit(measurement.text).unit) ||
                          is_among({"thousands", "millions", "x1000", "000s"}, measurement.unit));
}

// An offset with no unit of its own is in the metric's, and would mean something else in any other.
bool MeasurementParser::contradicts(std::string_view stated_unit, const Calibration& calibration) const {
  if (stated_unit.empty() || (calibration.unit.empty() && calibration.offset.units == 0)) return false;
  const std::string_view declared = calibration.unit.empty() ? unit_ : calibration.unit;
  const Unit* const known = recall<find_unit>(declared);
  return known != nullptr ? known != recall<find_unit>(stated_unit)
                          : !declared.empty() && !same_unit(stated_unit, declared);
}

// A correction must not turn a code into a reading. But 85 in tenths of a degree, or in °F, is not the
// code 85.
bool MeasurementParser::is_sent_as_error_code(std::string_view text, const Measurement& measurement,
                                              bool keeps_unit) const {
  if (sentinels_.parse(text, measurement.decimal_mark).refusal == Verdict::error_code) return true;
  if (measurement.calibration == nullptr) return false;
  const double scale = to_double(measurement.calibration->scale);
  const bool only_corrects = keeps_unit && scale > 0.5 && scale < 2;
  if (!only_corrects) return false;
  if (measurement.factor != Decimal{1, 0}) {
    return values_
               .parse(
                   converted(*NumberText::scan(text, measurement.decimal_mark),
                             {measurement.factor, no_calibration, same_as_metric, same_as_metric, decimals_}))
               .refusal == Verdict::error_code;
  }
  return values_.parse(text, measurement.decimal_mark).refusal == Verdict::error_code;
}

const MeasurementParser::Conversion& MeasurementParser::conversion_from(std::string_view unit) {
  const auto remembered = std::ranges::find(conversions_, unit, &Conversion::spelling);
  if (remembered != conversions_.end()) return *remembered;
  if (conversions_.size() == max_remembered_units) conversions_.clear();
  const Unit* const from = find_unit(unit);
  if (unit_.empty() && from != nullptr) unit_ = unit;
  const bool needless = unit.empty() || unit_.empty() || same_unit(unit, unit_);
  const bool converts = from != nullptr && known_unit_ != nullptr && from->quantity == known_unit_->quantity;
  return conversions_.emplace_back(Conversion{std::string(unit), needless, converts ? from : nullptr});
}

std::string MeasurementParser::describe_wrong_unit(const Measurement& measurement) const {
  const std::string_view own_unit = split_off_unit(measurement.text).unit;
  const std::string_view stated = own_unit.empty() ? measurement.unit : own_unit;
  const Calibration* const calibration = measurement.calibration;
  if (may_multiply(measurement)) {
    return fmt::format(
        R"({} may be a unit or a factor; write the number in full, or give the sensor its "unit")",
        shown(stated));
  }
  if (calibration == nullptr || !contradicts(stated, *calibration))
    return fmt::format("the unit {} cannot be converted to {}", shown(stated), shown(unit_));
  if (calibration->unit.empty())
    return fmt::format(
        R"(the unit is {}, but the sensor's "offset" is in {}; give the sensor its "unit" in the campus file)",
        shown(stated), shown(unit_));
  return fmt::format("the unit is {}, but the campus file declares {}", shown(stated),
                     shown(calibration->unit));
}

}  // namespace grove
