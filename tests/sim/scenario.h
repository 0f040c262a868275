#pragma once

#include <cstdint>

namespace grove::sim {

// Runs a random campus under random faults, then heals everything and demands progress.
// The same seed gives the same run. Returns how many readings were saved, or throws.
std::uint64_t run_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
