#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "model/moments/round_set.h"

namespace grove::format_9 {

// A random number for one life of a source, which tells apart those that share a token. 0 is any that gave
// none, or that is forgotten.
using RunId = std::uint64_t;

// A run has its lease from its request until another run's. Only it can pass rounds meanwhile.
struct Stint {
  RunId run = 0;
  RoundSet passed;  // All that the lease had reported or skipped when this stint ended.

  bool operator==(const Stint&) const = default;
  GROVE_FIELDS(run, passed)
};

// Of the leases that last had the sensors with which a lease starts. Its start alone does not tell their
// rounds from those that became final with no source. It travels as two stints, which decide no verdict.
struct EarlierLeases {
  Round begun_by = 0;  // None of them began after this round, unless it is `end`.
  Round end = 0;       // None has passed a round from here on.

  std::vector<Stint> as_stints() const { return {{0, RoundSet({0, begun_by})}, {0, RoundSet({0, end})}}; }
  static std::optional<EarlierLeases> among(std::span<const Stint> stints) {
    if (stints.size() != 2 || stints[0].run != 0 || stints[1].run != 0) return std::nullopt;
    return EarlierLeases{stints[0].passed.end(), stints[1].passed.end()};
  }
};

// Nothing if the round was not passed in these stints, which are in order.
inline std::optional<RunId> run_that_passed(std::span<const Stint> stints, Round round) {
  const auto first =
      std::ranges::find_if(stints, [&](const Stint& each) { return each.passed.contains(round); });
  return first == stints.end() ? std::nullopt : std::optional(first->run);
}

}  // namespace grove::format_9
