#pragma once

#include <absl/time/time.h>

#include "results/timeline.h"

namespace grove {

// Where a reader's windows start: at multiples of their length on the clocks of its time zone. So the days
// on which the clocks change have 23 and 25 hours.
struct Calendar {
  absl::TimeZone zone;
  bool counts_from_monday = false;  // And not from Thursday, 1 January 1970.
  std::int64_t months = 0;  // Unless it is 0, a window is so many months, whatever its length is said to be.
  Micros grain_of_hours = 0;  // If only some hours count, they start and end at multiples of it.

  // The rounds that start in the same window as `round`.
  RoundRange window_of(const Timeline& timeline, Round round, Micros length) const;
};

// The zone's offsets from UTC in both seasons are multiples of it.
Micros grain_of_offsets(absl::TimeZone zone, const Timeline& timeline);

}  // namespace grove
