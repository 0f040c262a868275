#pragma once

#include <cstdint>
#include <limits>

namespace grove {

// The log's life from one restore or override to the next. Those may take entries away, so what a source has
// heard in an earlier history may no longer be true. Each begins a higher one, which is named by the high
// bits of the Raft term. The first is 0.
using HistoryId = std::uint64_t;

inline constexpr unsigned election_bits = 20;

constexpr std::uint64_t first_term_of(HistoryId history) { return history << election_bits; }
// Earlier releases raised the term to the Unix time itself.
constexpr HistoryId history_of(std::uint64_t term) {
  return term > std::numeric_limits<std::uint32_t>::max() ? term >> election_bits : 0;
}

}  // namespace grove
