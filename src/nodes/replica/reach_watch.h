#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/units.h"
#include "model/moments/round_set.h"
#include "protocol/tuning.h"

namespace grove {

// Tells when another replica has links to all the relays that this one has, and to one that it cannot reach.
// The lead then only ever moves to a replica with more links, so it cannot go round in circles.
class ReachWatch {
 public:
  // The leader misses a dead relay at once, but a follower's link is idle. So its word counts only once it
  // has had time to probe the relay, to wait for the answer, and to send its next bulletin.
  static constexpr Micros patience = idle_probe_gap + silence_before_closing + mending_time + second;
  // No single relay's death explains that a rival has several links, and this replica none.
  static constexpr Micros patience_when_cut_off = 3 * second;

  // `reached` has the relays to which it knows some path. `rivals` are the links of those that could lead.
  bool is_outdone(std::span<const NodeId> linked, const RoundSet& reached,
                  std::span<const std::vector<NodeId>> rivals, Micros now) {
    std::map<NodeId, Micros> before = std::exchange(missed_since_, {});
    for (const std::vector<NodeId>& rival : rivals) {
      if (!std::ranges::all_of(linked, [&](NodeId relay) { return has(rival, relay); })) continue;
      for (const NodeId relay : rival) {
        if (!has(linked, relay) && !reached.contains(relay))
          missed_since_[relay] = before.try_emplace(relay, now).first->second;
      }
    }
    cut_off_since_ = linked.empty() && missed_since_.size() > 1 ? std::min(cut_off_since_, now) : never;
    return cut_off_since_ <= now - patience_when_cut_off ||
           std::ranges::any_of(missed_since_,
                               [&](const auto& each) { return each.second <= now - patience; });
  }

 private:
  static bool has(std::span<const NodeId> relays, NodeId relay) {
    return std::ranges::count(relays, relay) > 0;
  }

  std::map<NodeId, Micros> missed_since_;  // The relays that only a better rival has.
  Micros cut_off_since_ = never;
};

}  // namespace grove
