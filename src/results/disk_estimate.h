#pragma once

#include "model/campus/campus.h"

namespace grove {

// What each replica's blocks grow by in a day, in bytes, with values that are noise. Readings that change
// slowly are coded in less.
struct DiskEstimate {
  double tidy = 0;     // Every sensor is in every round.
  double untidy = 0;   // Readings have any gaps, and are however late.
  double minutes = 0;  // What is left once retention has dropped the rounds.
  double hours = 0;    // And the minutes.
};

// With `per_sensor`, it is as if every metric had that.
DiskEstimate estimate_disk(const Campus& campus, bool per_sensor = false);

}  // namespace grove
