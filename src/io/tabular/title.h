#pragma once

#include <string_view>

namespace grove {

// The title of a column of units, in a file whose values have had their sensors' calibration already.
constexpr std::string_view calibrated_unit_title = "unit_after_calibration";

// A column's title, taken apart. The parts point into it.
struct Title {
  std::string_view name;
  std::string_view unit;
  bool unit_in_brackets = false;  // Otherwise it may well be the end of the name, as in "pump_a".
  bool unit_is_doubtful = false;  // As in "Zone C" and "Solar 5 kW".
};

// Takes "hall (°F)", "hall [°F]", "hall_degF" and "Temp, °F (S/N: 1001)".
Title split_title(std::string_view title);

}  // namespace grove
