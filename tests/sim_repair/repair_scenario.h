#pragma once

#include <cstdint>

namespace grove::sim {

// Loads a campus of thin links, and strikes it with one kind of trouble. Throws Violation if victims or
// bystanders wait too long, or if there is a repair that nothing called for. Returns the readings saved.
std::uint64_t run_repair_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
