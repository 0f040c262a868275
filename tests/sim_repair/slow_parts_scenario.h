#pragma once

#include <cstdint>

namespace grove::sim {

// One part is slow and must give way within 15 s, or all are and nothing may change. The seed picks which.
// Returns how many readings were saved, and throws Violation.
std::uint64_t run_slow_parts_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
