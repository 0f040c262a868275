#pragma once

#include "planner/plan.h"

namespace grove {

// What each replica writes in a day in which every sensor is in every round, with values that are noise.
// Readings that change slowly are coded in less.
double estimate_bytes_per_day(const Campus& campus, const Plan& plan);

}  // namespace grove
