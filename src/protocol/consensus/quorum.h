#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace grove {

// From 1.
using ReplicaId = std::uint32_t;

// Two would ride out nothing.
inline constexpr std::array<unsigned, 4> replica_counts{1, 3, 4, 5};
inline constexpr unsigned default_replica_count = 3;
// Replicas join and leave at the highest number, so those up to here are members whatever has changed.
inline constexpr ReplicaId last_lasting_replica = 3;

constexpr bool is_replica_count(unsigned count) { return std::ranges::count(replica_counts, count) != 0; }

constexpr unsigned majority_of(unsigned replica_count) { return replica_count / 2 + 1; }

// So many peers include another replica of every majority that one replica was part of.
constexpr unsigned peers_that_must_vouch(unsigned replica_count) {
  return replica_count - majority_of(replica_count) + 1;
}

}  // namespace grove
