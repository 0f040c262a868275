#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/assert.h"

namespace grove {

// Two would ride out nothing, and restart_rule.h is not safe for five.
inline constexpr std::array<unsigned, 3> replica_counts{1, 3, 4};
inline constexpr unsigned default_replica_count = 3;

constexpr bool is_replica_count(unsigned count) { return std::ranges::count(replica_counts, count) != 0; }

// How many peers make a majority with one replica.
constexpr std::size_t peers_in_majority(std::size_t replica_count) { return replica_count / 2; }

// The highest value that a majority of the replicas has reached, counting one of them as having reached any.
template <class Peers, class ValueOf>
std::uint64_t reached_by_majority(const Peers& peers, ValueOf value_of) {
  std::array<std::uint64_t, replica_counts.back() - 1> values{};
  GROVE_ASSERT(!peers.empty() && peers.size() <= values.size());
  std::ranges::transform(peers, values.begin(), value_of);
  std::ranges::sort(values, std::greater<>());
  return values.at(peers_in_majority(peers.size() + 1) - 1);
}

}  // namespace grove
