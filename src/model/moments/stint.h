#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "model/moments/round_set.h"

namespace grove {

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

// Nothing if the round was not passed in these stints, which are in order.
inline std::optional<RunId> run_that_passed(std::span<const Stint> stints, Round round) {
  const auto first =
      std::ranges::find_if(stints, [&](const Stint& each) { return each.passed.contains(round); });
  return first == stints.end() ? std::nullopt : std::optional(first->run);
}

}  // namespace grove
