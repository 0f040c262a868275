#pragma once

#include "sim/network.h"

namespace grove::fuzz {

// One to three small changes, aimed at a format that is made of variable-length numbers.
void mutate(Bytes& bytes, sim::Random& random);

// How many seeds to run: `usual`, or that times GROVE_FUZZ_SCALE for a long run.
std::uint64_t seed_count(std::uint64_t usual);

}  // namespace grove::fuzz
