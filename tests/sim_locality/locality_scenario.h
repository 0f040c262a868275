#pragma once

#include <cstdint>

namespace grove::sim {

// Runs a random campus at a third of its bound, with trouble at one leaf relay or at one relay further in. It
// demands that the campus never restarts, that a source whose relay lives resends nothing, and that trouble
// at the leaf makes nobody else wait much longer. Returns how many readings were saved, or throws.
std::uint64_t run_locality_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
