#pragma once

#include <cstdint>

namespace grove::sim {

// From here on, runs have no reserves, full disks, long faults or long rounds, and so more of the rest.
inline constexpr std::uint64_t first_plain_seed = 1'000'000'000;
// From here on, they are plain too, and the operator of each restores, retires and merges.
inline constexpr std::uint64_t first_restoring_seed = 2 * first_plain_seed;

// Runs gateways and their twins beside plain sources under random faults. Then it heals everything, and
// demands that each acknowledged reading is saved once. Returns how many readings were saved, or throws.
std::uint64_t run_gateway_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
