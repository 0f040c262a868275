#pragma once

#include "lab/check/fingerprint.h"

namespace grove::load {

// Independent random sequences of one seed. Each life of a source has its own, from `first_life` on.
enum class Draw : std::uint64_t {
  dead,
  late,
  lateness,
  skip,
  level,
  phase,
  trace,
  first_life,
  flush = 1ULL << 32
};

constexpr std::uint64_t key_of(std::uint64_t seed, Draw draw, unsigned life = 0) {
  return check::random_at(seed, static_cast<std::uint64_t>(draw) + life);
}

// In [0, 1).
constexpr double fraction_at(std::uint64_t key, std::uint64_t position) {
  return static_cast<double>(check::random_at(key, position) >> 11) * 0x1p-53;
}

}  // namespace grove::load
