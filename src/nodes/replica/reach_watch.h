#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/units.h"
#include "model/moments/round_set.h"

namespace grove {

// Tells when another replica has links to all the relays that this one has, and to one that it cannot reach.
// The lead then only ever moves to a replica with more links, so it cannot go round in circles.
class ReachWatch {
 public:
  static constexpr Micros patience = 3 * second;

  // `reached` has the relays to which it knows some path. `rivals` are the links of those that could lead.
  bool is_outdone(std::span<const NodeId> linked, const RoundSet& reached,
                  std::span<const std::vector<NodeId>> rivals, Micros now) {
    const auto is_missed = [&](NodeId relay) { return !has(linked, relay) && !reached.contains(relay); };
    const auto is_better = [&](const std::vector<NodeId>& rival) {
      return std::ranges::any_of(rival, is_missed) &&
             std::ranges::all_of(linked, [&](NodeId relay) { return has(rival, relay); });
    };
    outdone_since_ = std::ranges::any_of(rivals, is_better) ? std::min(outdone_since_, now) : never;
    return outdone_since_ <= now - patience;
  }

 private:
  static bool has(std::span<const NodeId> relays, NodeId relay) {
    return std::ranges::count(relays, relay) > 0;
  }

  Micros outdone_since_ = never;
};

}  // namespace grove
