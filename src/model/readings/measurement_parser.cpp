#include "model/readings/measurement_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>

#include "model/campus/json_value.h"

namespace grove {
namespace {

using Integer =
    boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>, boost::multiprecision::et_off>;

constexpr std::size_t max_remembered_units = 8;
constexpr std::size_t max_converted_digits = 400;
// Past this a number is out of every range, or nearer to zero than any resolution.
constexpr std::int64_t max_exponent = 2 * max_converted_digits;
constexpr Unit same_as_metric;

Integer ten_to(std::int64_t exponent) { return pow(Integer(10), static_cast<unsigned>(exponent)); }

// With `decimals` decimals, and one more unless they are exact, so it rounds as the exact result would.
std::string converted(const NumberText& number, Decimal factor, const Unit& from, const Unit& to,
                      std::uint32_t decimals) {
  Integer top = 0;
  for (const std::string_view part : {number.whole, number.fraction}) {
    for (const char digit : part) top = top * 10 + (digit - '0');
  }
  top *= number.negative ? -factor.units : factor.units;
  const std::int64_t exponent =
      std::clamp(number.exponent - std::ssize(number.fraction) - factor.scale, -max_exponent, max_exponent);
  top *= ten_to(std::max<std::int64_t>(exponent, 0));
  Integer bottom = ten_to(std::max<std::int64_t>(-exponent, 0));

  top = top * from.multiplier + bottom * from.offset;
  bottom *= from.divisor;
  top = top * to.divisor - bottom * to.offset;
  bottom *= to.multiplier;

  Integer quotient;
  Integer remainder;
  divide_qr(abs(top) * ten_to(decimals), bottom, quotient, remainder);
  std::string digits;
  for (; quotient != 0; quotient /= 10) digits += static_cast<char>('0' + integer_modulus(quotient, 10));
  std::ranges::reverse(digits);
  std::string text;
  append_digits(text, top < 0, digits, decimals);
  if (remainder != 0) text += '1';
  return text;
}

}  // namespace

MeasurementParser::MeasurementParser(const Metric& metric)
    : values_(metric),
      // ValueParser compares error codes to 8 more digits.
      decimals_(std::max({metric.min.scale, metric.max.scale, metric.resolution.scale}) + 8),
      unit_(metric.unit),
      known_unit_(find_unit(unit_)) {}

ParsedValue MeasurementParser::parse_with_unit(const Measurement& measurement) {
  const auto [text, own_unit] = split_off_unit(measurement.text);
  const auto number = NumberText::scan(text, measurement.decimal_mark);
  if (!number || (unit_.empty() && !own_unit.empty() && find_unit(own_unit) == nullptr))
    return {0, Verdict::not_a_number};
  const Conversion& conversion = conversion_from(own_unit.empty() ? measurement.unit : own_unit);
  if (conversion.needless && measurement.factor == Decimal{1, 0})
    return values_.parse(text, measurement.decimal_mark);
  if (!conversion.needless && conversion.from == nullptr) {
    const bool is_no_unit = own_unit.find_first_of("0123456789.,:-/") == 0;  // As in 1.2.3 or 12:30.
    return {0, is_no_unit ? Verdict::not_a_number : Verdict::wrong_unit};
  }
  if (text.size() > max_converted_digits) return {0, Verdict::not_a_number};
  return values_.parse(converted(*number, measurement.factor,
                                 conversion.needless ? same_as_metric : *conversion.from,
                                 conversion.needless ? same_as_metric : *known_unit_, decimals_));
}

const MeasurementParser::Conversion& MeasurementParser::conversion_from(std::string_view unit) {
  const auto remembered = std::ranges::find(conversions_, unit, &Conversion::spelling);
  if (remembered != conversions_.end()) return *remembered;
  if (conversions_.size() == max_remembered_units) conversions_.clear();
  const Unit* const from = find_unit(unit);
  if (unit_.empty() && from != nullptr) unit_ = unit;
  const bool needless = unit.empty() || unit_.empty() || same_unit(unit, unit_);
  return conversions_.emplace_back(
      Conversion{std::string(unit), needless, converts_from(from) ? from : nullptr});
}

std::string MeasurementParser::describe_wrong_unit(const Measurement& measurement) const {
  const std::string_view own_unit = split_off_unit(measurement.text).unit;
  return fmt::format("the unit {} cannot be converted to {}",
                     shown(own_unit.empty() ? measurement.unit : own_unit), shown(unit_));
}

}  // namespace grove
