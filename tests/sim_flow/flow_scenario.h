#pragma once

#include <cstdint>

namespace grove::sim {

// Loads a campus whose links set its bound, strains it in one of several ways, and checks its rates and
// waits. The seed's remainder picks the strain. Returns how many readings were saved, or throws.
std::uint64_t run_flow_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
