#pragma once

#include "model/moments/partial.h"

// Joins partials without a table of sums. That is quicker where they mostly have different series, since such
// a series is only copied.
namespace grove {

// Gives a partial that has its rounds and cover the records, extremes and bands of no readings.
void clear_sums(Partial& partial);

// Adds what `part` has of some rounds, which both have. All its sensors are among those of `total`, and none
// of them has been added for these rounds before.
void join_sums(Partial& total, const Partial& part, RoundRange rounds);

}  // namespace grove
