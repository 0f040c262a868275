#pragma once

#include <cstdint>

namespace grove::sim {

// Strains or fails one part of a campus of many sites, and throws a Violation if the rest pays for it.
// The seed's remainder picks the trouble. GROVE_SIM_CAMPUS may name a campus file to use.
std::uint64_t run_portfolio_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
