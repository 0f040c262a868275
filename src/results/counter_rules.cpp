#include "results/counter_rules.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace grove {
namespace {

struct Step {
  Int128 rise = 0;
  bool is_highest = false;
};

// With at most 36 digits, none of these products overflows.
Step step_to(Int128 reading, Int128 previous, Int128 highest) {
  if (reading > highest) {
    const bool is_spike = reading > 10 * highest && (previous <= highest || previous <= 10 * highest);
    return is_spike ? Step{} : Step{reading - highest, true};
  }
  if (reading <= previous || 10 * reading >= 9 * highest) return {};
  return {10 * previous < highest ? std::max<Int128>(reading, 0) : reading - previous, true};
}

}  // namespace

Decimal CounterState::take(Decimal reading, bool is_held) {
  if (is_held && has_reading && reading == previous) return {0, reading.scale};
  Step step{.is_highest = true};
  std::uint32_t scale = reading.scale;
  if (has_reading && highest.scale == scale && previous.scale == scale) {
    step = step_to(reading.units, previous.units, highest.units);
  } else if (has_reading) {
    // After an edit of the metric. If the two ranges have no decimals in common, the meter starts anew.
    scale = std::max({scale, highest.scale, previous.scale});
    const auto now = units_at(reading, scale);
    const auto before = units_at(previous, scale);
    const auto most = units_at(highest, scale);
    if (now && before && most) step = step_to(*now, *before, *most);
  }
  has_reading = true;
  previous = reading;
  if (step.is_highest) highest = reading;
  return {step.rise, scale};
}

Decimal exact_sum(Decimal one, Decimal other) {
  if (one.scale < other.scale) std::swap(one, other);
  const bool overflows =
      (other.scale != one.scale &&
       __builtin_mul_overflow(other.units, power_of_ten(one.scale - other.scale), &other.units)) ||
      __builtin_add_overflow(one.units, other.units, &one.units);
  if (overflows) throw UserError("an increase has over 38 digits, so ask for a shorter window");
  return one;
}

Decimal shortened(Decimal number, std::uint32_t least_scale) {
  while (number.scale > least_scale && number.units % 10 == 0) number = {number.units / 10, number.scale - 1};
  return number;
}

}  // namespace grove
