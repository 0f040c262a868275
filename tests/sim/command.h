#pragma once

#include <cstdint>

namespace grove::sim {

// Returns how many readings were saved, or throws.
using Scenario = std::uint64_t (*)(std::uint64_t seed, bool verbose);

// A simulator's main function: runs the seeds that the arguments name.
int run_command(Scenario scenario, int argc, char** argv);

}  // namespace grove::sim
