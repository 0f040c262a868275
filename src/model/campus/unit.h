#pragma once

#include <cstdint>
#include <string_view>

namespace grove {

// A value x in this unit is (x * multiplier + offset) / divisor in its quantity's base unit, exactly.
struct Unit {
  std::string_view quantity;   // What follows a comma sets apart units whose size differs by country.
  std::string_view spellings;  // With spaces between them.
  std::int64_t multiplier = 1;
  std::int64_t divisor = 1;
  std::int64_t offset = 0;
};

// Null for an unknown unit. Letter case matters only where it tells two units apart, as in mW and MW.
const Unit* find_unit(std::string_view spelling);

// As gpm and USgpm do. Where the two meet, the gallons are taken to be the same.
bool differ_only_by_country(const Unit* one, const Unit* other);

// Whether they are one known unit, or an unknown one that is spelt alike.
bool same_unit(std::string_view one, std::string_view other);

// Whether they are the same, or known units of one quantity.
bool is_convertible(std::string_view from, std::string_view to);

// Whether both are known and measure one thing, even if they do not convert: gpm and L/s.
bool measure_the_same(const Unit* one, const Unit* other);

struct NumberAndUnit {
  std::string_view number;
  std::string_view unit;
};
// Splits "21.5 °C" after its number, which may have marks between thousands. It checks neither part.
NumberAndUnit split_off_unit(std::string_view text);

}  // namespace grove
