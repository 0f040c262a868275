#pragma once

#include <vector>

#include "base/backoff.h"
#include "protocol/tuning.h"

namespace grove {

// Chooses which of a segment's relays to dial, and when. A relay that failed rests for a growing time.
class RelayPicker {
 public:
  explicit RelayPicker(std::size_t relay_count)
      : relays_(relay_count, {shortest_rest, longest_rest, forgiven_after}) {}

  void on_failed(std::size_t relay, Micros now) { relays_[relay].on_failure(now); }
  Micros rests_until(std::size_t relay) const { return relays_[relay].until(); }

  // The relay that can be dialled soonest, and among those the earliest in the segment's list.
  std::size_t best(Micros now, std::size_t other_than = none) const {
    std::size_t found = none;
    for (std::size_t relay = 0; relay < relays_.size(); ++relay) {
      if (relay == other_than) continue;
      if (found == none || std::max(rests_until(relay), now) < std::max(rests_until(found), now))
        found = relay;
    }
    return found;
  }

  // Longer after failures, since many sources that return together make handshakes slow.
  Micros dial_timeout(std::size_t relay) const { return second + 4 * relays_[relay].wait(); }

  static constexpr std::size_t none = ~std::size_t{0};

 private:
  std::vector<Backoff> relays_;
};

}  // namespace grove
