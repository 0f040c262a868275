#pragma once

#include <cstdint>

#include "model/campus/campus_file.h"
#include "sim/world.h"

namespace grove::sim {

// Small, of any shape, and with links from ample to very thin.
CampusFile random_campus(Random& random);

// Some sensors are dead, and some segments have two sources, of which one may be late.
void add_clients(World& world, std::uint64_t end_tick);

// Runs a random campus under random faults, then heals everything and demands progress.
// The same seed gives the same run. Returns how many readings were saved, or throws.
std::uint64_t run_scenario(std::uint64_t seed, bool verbose);

}  // namespace grove::sim
