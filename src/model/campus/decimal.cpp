#include "model/campus/decimal.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace grove {
namespace {

// Far past any exponent that matters, and past the length of any text.
constexpr std::int64_t exponent_cap = std::int64_t{1} << 40;

constexpr auto powers_of_ten = [] {
  std::array<Int128, 39> powers{1};
  for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
  return powers;
}();

std::string_view take_digits(std::string_view& text) {
  std::size_t length = 0;
  while (length < text.size() && text[length] >= '0' && text[length] <= '9') ++length;
  const std::string_view digits = text.substr(0, length);
  text.remove_prefix(length);
  return digits;
}

bool take(std::string_view& text, char wanted) {
  if (!text.starts_with(wanted)) return false;
  text.remove_prefix(1);
  return true;
}

bool take_minus(std::string_view& text) {
  constexpr std::string_view typeset_minus = "\u2212";
  if (text.starts_with(typeset_minus)) {
    text.remove_prefix(typeset_minus.size());
    return true;
  }
  return !take(text, '+') && take(text, '-');
}

}  // namespace

Int128 power_of_ten(std::uint32_t exponent) { return powers_of_ten.at(exponent); }

std::optional<NumberText> NumberText::scan(std::string_view text, char decimal_mark) {
  constexpr std::string_view spaces = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(spaces), text.size()));
  NumberText number;
  number.negative = take_minus(text);
  number.whole = take_digits(text);
  if (take(text, decimal_mark)) number.fraction = take_digits(text);
  if (number.whole.empty() && number.fraction.empty()) return std::nullopt;
  if (take(text, 'e') || take(text, 'E')) {
    const bool negative = take_minus(text);
    const std::string_view digits = take_digits(text);
    if (digits.empty()) return std::nullopt;
    for (const char digit : digits)
      number.exponent = std::min(number.exponent * 10 + (digit - '0'), exponent_cap);
    if (negative) number.exponent = -number.exponent;
  }
  if (text.find_first_not_of(spaces) != std::string_view::npos) return std::nullopt;
  return number;
}

std::optional<NumberText::Floor> NumberText::floor_at(std::uint32_t scale) const {
  constexpr Int128 full = powers_of_ten[max_decimal_digits];
  std::int64_t digits_to_keep = std::ssize(whole) + exponent + scale;
  Floor floor{0, true};
  for (const std::string_view part : {whole, fraction}) {
    for (const char digit : part) {
      if (digits_to_keep-- <= 0) {
        floor.exact = floor.exact && digit == '0';
        continue;
      }
      if (floor.units >= full) return std::nullopt;
      floor.units = floor.units * 10 + (digit - '0');
    }
  }
  for (; digits_to_keep > 0 && floor.units != 0; --digits_to_keep) {
    if (floor.units >= full) return std::nullopt;
    floor.units *= 10;
  }
  if (negative) floor.units = -floor.units - (floor.exact ? 0 : 1);
  return floor;
}

std::optional<Decimal> parse_decimal(std::string_view text, char decimal_mark) {
  const auto number = NumberText::scan(text, decimal_mark);
  for (std::uint32_t scale = 0; number && scale <= max_decimal_digits; ++scale) {
    const auto floor = number->floor_at(scale);
    if (!floor || !units_at({floor->units, scale}, scale)) break;
    if (floor->exact) return Decimal{floor->units, scale};
  }
  return std::nullopt;
}

std::optional<Int128> units_at(Decimal number, std::uint32_t scale) {
  if (scale < number.scale || scale > max_decimal_digits) return std::nullopt;
  const std::uint32_t shift = scale - number.scale;
  const Int128 limit = power_of_ten(max_decimal_digits - shift);
  if (number.units >= limit || number.units <= -limit) return std::nullopt;
  return number.units * power_of_ten(shift);
}

void append_digits(std::string& out, bool negative, std::string_view digits, std::uint32_t scale) {
  const std::size_t whole = digits.size() - std::min<std::size_t>(digits.size(), scale);
  if (negative) out += '-';
  out += whole == 0 ? "0" : digits.substr(0, whole);
  if (scale == 0) return;
  out += '.';
  if (digits.size() < scale) out.append(scale - digits.size(), '0');
  out += digits.substr(whole);
}

void append_decimal(std::string& out, Decimal number) {
  const auto magnitude = static_cast<unsigned __int128>(number.units < 0 ? -number.units : number.units);
  if (magnitude >> 64 != 0 || number.scale > max_decimal_digits)
    return append_digits(out, number.units < 0, fmt::to_string(magnitude), number.scale);
  // Rows have two of these each, and one append takes as long as all of the digits.
  std::array<char, max_decimal_digits + 24> text;
  char* first = text.data() + text.size();
  auto whole = static_cast<std::uint64_t>(magnitude);
  for (std::uint32_t left = number.scale; left > 0; --left, whole /= 10)
    *--first = static_cast<char>('0' + whole % 10);
  if (number.scale != 0) *--first = '.';
  const fmt::format_int digits(whole);
  first = std::copy_backward(digits.data(), digits.data() + digits.size(), first);
  if (number.units < 0) *--first = '-';
  out.append(first, text.data() + text.size() - first);
}

std::string to_string(Decimal number) {
  std::string text;
  append_decimal(text, number);
  return text;
}

double to_double(Decimal number) {
  return static_cast<double>(static_cast<long double>(number.units) /
                             static_cast<long double>(power_of_ten(number.scale)));
}

}  // namespace grove
