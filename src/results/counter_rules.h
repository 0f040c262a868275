#pragma once

#include <optional>

#include "base/units.h"
#include "model/campus/decimal.h"

namespace grove {

// Turns one meter's readings, in order, into its rises. docs/meters.md gives the rules.
struct CounterState {
  bool has_reading = false;
  Decimal highest;
  Decimal previous;
  SeriesId series = 0;  // Of the previous reading.

  // Returns what the reading adds, with at least its decimals. A held value comes again in every round, and
  // those repeats must not confirm a spike.
  Decimal take(Decimal reading, bool is_held);
};

// Exact, with the decimals of the finer. Throws UserError if it has too many digits.
Decimal exact_sum(Decimal one, Decimal other);
// Without the zeros at its end, down to this scale.
Decimal shortened(Decimal number, std::uint32_t least_scale);

}  // namespace grove
