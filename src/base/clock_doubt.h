#pragma once

#include "base/units.h"

namespace grove {

// A leap of the clocks ahead, by which no round is closed until it has lasted.
struct ClockDoubt {
  // Delays and drift explain less.
  static constexpr Micros least_told = 10 * second;

  Micros leap = 0;
  Micros wait_left = 0;
  bool is_time_off = false;  // No steady clock has run through it, so it is as likely true.

  bool is_worth_telling() const { return leap > least_told; }
};

}  // namespace grove
