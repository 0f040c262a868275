#pragma once

#include <cstdint>

namespace grove::sim {

// Runs gateways and their twins beside plain sources under random faults. Then it heals everything, and
// demands that each acknowledged reading is saved once. Returns how many readings were saved, or throws.
std::uint64_t run_gateway_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
