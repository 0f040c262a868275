#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace grove {

// How a replica's results reach those of the others.
struct PeerLine {
  std::size_t peer_count = 0;
  std::function<void(std::uint32_t peer, Bytes message)> send;  // Called on any thread.
};

// Where a replica stands among the others at the moment.
struct PeerStanding {
  std::vector<std::uint32_t> connected;  // The one that is best asked comes first.
  std::size_t peer_count = 0;            // Of those that vote, which may change while the replica runs.
  bool has_leader = false;
  bool is_in_step = false;  // Its log has proved to be the leader's.
  Micros hours_expiry = 0;  // The others may have dropped all results from before this time.

  bool operator==(const PeerStanding&) const = default;
};

}  // namespace grove
