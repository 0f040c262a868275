#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace grove {

using Int128 = __int128;

// The most digits that a Decimal has, before and after the point together.
inline constexpr std::uint32_t max_decimal_digits = 36;

// The exact number units / 10^scale.
struct Decimal {
  Int128 units = 0;
  std::uint32_t scale = 0;

  // Compares representations, which is right for the results of parse_decimal.
  bool operator==(const Decimal&) const = default;
};

// exponent <= 38.
Int128 power_of_ten(std::uint32_t exponent);

// A number as written, of any length: [sign] whole [. fraction] [e exponent].
struct NumberText {
  bool negative = false;
  std::string_view whole;
  std::string_view fraction;
  std::int64_t exponent = 0;

  // The result points into `text`. Spaces around the number are allowed.
  static std::optional<NumberText> scan(std::string_view text, char decimal_mark = '.');

  struct Floor {
    Int128 units;
    bool exact;
  };
  // floor(number * 10^scale), or nothing if that has more than max_decimal_digits + 1 digits.
  std::optional<Floor> floor_at(std::uint32_t scale) const;
};

// The number with the lowest scale that holds it, or nothing if it is no number or has too many digits.
std::optional<Decimal> parse_decimal(std::string_view text, char decimal_mark = '.');

// The units of `number` at a scale not below its own, or nothing if they have too many digits.
std::optional<Int128> units_at(Decimal number, std::uint32_t scale);

// Plain notation, with `scale` digits after the point.
std::string to_string(Decimal number);
void append_decimal(std::string& out, Decimal number);

// Likewise for a number of any length, from the digits of its units.
void append_digits(std::string& out, bool negative, std::string_view digits, std::uint32_t scale);

double to_double(Decimal number);

}  // namespace grove
