#pragma once

#include <cstdint>

namespace grove::sim {

// Gateways' journals under single faults, each of which they must ride out within 10 s, and then in a storm
// of faults, edits and restores. Returns how many readings were acknowledged, or throws.
std::uint64_t run_journal_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
