#include "model/campus/value_parser.h"

#include <algorithm>

namespace grove {
namespace {

constexpr std::uint32_t plain_digits = 18;

// Devices keep error codes in 32-bit floats, and then print 99.9 as 99.900002.
constexpr std::uint32_t error_code_digits = 7;

Int128 finer_units(Decimal number, std::uint32_t scale) {
  return number.units * power_of_ten(scale - number.scale);
}

// `offset` is the floor of the distance above half a step below min.
template <class Units>
Units round_to_step(Units offset, bool exact, Units step_units) {
  const Units step = offset / step_units;
  const bool tie = exact && offset == step * step_units;
  return tie ? step - step % 2 : step;
}

}  // namespace

ValueParser::ValueParser(const Metric& metric)
    : scale_(std::max({metric.min.scale, metric.max.scale, metric.resolution.scale}) + 1),
      min_units_(finer_units(metric.min, scale_)),
      max_units_(finer_units(metric.max, scale_)),
      step_units_(finer_units(metric.resolution, scale_)),
      steps_(metric.steps),
      fits_64_bits_(scale_ < plain_digits &&
                    std::max({-min_units_, min_units_, step_units_}) < power_of_ten(plain_digits)) {
  for (const Decimal code : metric.error_codes) {
    const std::string text = to_string(code);
    error_codes_.push_back({code, nearest_step(*NumberText::scan(text))});
  }
}

ParsedValue ValueParser::parse(std::string_view text, char decimal_mark) const {
  if (const auto units = plain_units(text, decimal_mark)) {
    const auto step_units = static_cast<std::int64_t>(step_units_);
    const std::int64_t offset = *units - static_cast<std::int64_t>(min_units_) + step_units / 2;
    const auto step = round_to_step<std::uint64_t>(offset, true, step_units);
    const auto is_here = [&](const ErrorCode& code) { return code.step == step; };
    if (offset >= 0 && step <= steps_ && std::ranges::none_of(error_codes_, is_here)) return {step};
  }
  return parse_any(text, decimal_mark);
}

// The common form, in one pass: an optional minus, a few digits, and no more decimals than scale_.
std::optional<std::int64_t> ValueParser::plain_units(std::string_view text, char decimal_mark) const {
  const bool negative = text.starts_with('-');
  if (negative) text.remove_prefix(1);
  if (!fits_64_bits_ || text.empty() || text.size() > plain_digits) return std::nullopt;
  std::int64_t units = 0;
  std::size_t decimals = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] >= '0' && text[at] <= '9') {
      units = units * 10 + (text[at] - '0');
    } else if (text[at] == decimal_mark && decimals == 0 && at + 1 < text.size()) {
      decimals = text.size() - at - 1;
    } else {
      return std::nullopt;
    }
  }
  if (decimals > scale_ || text.size() + scale_ - decimals > plain_digits) return std::nullopt;
  for (; decimals < scale_; ++decimals) units *= 10;
  return negative ? -units : units;
}

ParsedValue ValueParser::parse_any(std::string_view text, char decimal_mark) const {
  const auto number = NumberText::scan(text, decimal_mark);
  if (!number) return {0, Verdict::not_a_number};
  const auto step = nearest_step(*number);
  if (is_error_code(*number, step)) return {0, Verdict::error_code};
  return step ? ParsedValue{*step} : ParsedValue{0, Verdict::out_of_range};
}

std::optional<std::uint64_t> ValueParser::nearest_step(const NumberText& number) const {
  const auto floor = number.floor_at(scale_);
  if (!floor) return std::nullopt;
  const Int128 offset = floor->units - min_units_ + step_units_ / 2;
  if (offset < 0) return std::nullopt;
  const Int128 step = round_to_step(offset, floor->exact, step_units_);
  if (step <= steps_) return static_cast<std::uint64_t>(step);
  // A max that lies between two steps is still in range.
  const bool within_max = floor->units + (floor->exact ? 0 : 1) <= max_units_;
  return within_max ? std::optional(steps_) : std::nullopt;
}

bool ValueParser::is_error_code(const NumberText& number, std::optional<std::uint64_t> step) const {
  return std::ranges::any_of(error_codes_, [&](const ErrorCode& code) {
    if (code.step != step) return false;
    std::uint32_t scale = std::min(code.value.scale + error_code_digits + 1, max_decimal_digits);
    while (!units_at(code.value, scale)) --scale;
    const Int128 units = *units_at(code.value, scale);
    const Int128 tolerance = std::max(units, -units) / power_of_ten(error_code_digits);
    const auto floor = number.floor_at(scale);
    return floor && floor->units >= units - tolerance &&
           floor->units + (floor->exact ? 0 : 1) <= units + tolerance;
  });
}

Decimal value_of(const Metric& metric, std::uint64_t steps) {
  const std::uint32_t scale = std::max(metric.min.scale, metric.resolution.scale);
  return {finer_units(metric.min, scale) + steps * finer_units(metric.resolution, scale), scale};
}

}  // namespace grove
