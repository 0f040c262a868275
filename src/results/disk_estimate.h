#pragma once

#include "planner/plan.h"

namespace grove {

// What each replica writes in a day, in bytes, with values that are noise. Readings that change slowly are
// coded in less.
struct DiskEstimate {
  static constexpr Micros lateness = 10 * second;

  double tidy = 0;      // Every sensor is in every round, on time.
  double untidy = 0;    // Gateways pass on readings with any gaps, and up to `lateness` late.
  double archived = 0;  // What retention keeps for ever in their place. 0 without one.
};

DiskEstimate estimate_disk(const Campus& campus, const Plan& plan);

}  // namespace grove
