#pragma once

#include "sim/replica_node.h"
#include "sim_gateway/diary.h"

namespace grove::sim {

// Demands that each result of the gateways' series is the sum of values that the diary allows, at most one of
// each sensor and under one of its ids. Returns how many readings they hold, or throws Violation.
std::uint64_t check_results(const Stage& stage, const Diary& diary);

}  // namespace grove::sim
