#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "protocol/consensus/membership.h"

namespace grove {

// What the operator asks of the replicas. A part that is left out stays as it is.
struct MembershipWish {
  std::optional<std::uint32_t> count;
  std::optional<std::vector<ReplicaId>> kept_from_leading;
};

struct ReplicaStatus {
  struct PeerStatus {
    ReplicaId id = 0;
    bool connected = false;
    bool has_room = false;
    LogIndex stored_index = 0;  // Known only to a leader.
    Bytes bulletin;             // The last that it posted.
  };

  ReplicaId id = 0;
  std::string role;      // "recovering", "follower", "candidate" or "leader".
  ReplicaId leader = 0;  // 0 if none is known.
  std::uint64_t term = 0;
  LogIndex first_index = 0;
  LogIndex last_index = 0;
  LogIndex commit_index = 0;
  LogIndex applied_index = 0;
  bool has_room = true;  // On this replica's own disk.
  std::string trouble;   // For the operator: what it waits for, and what to do. Empty when all is well.
  std::vector<PeerStatus> peers;  // Also those that have yet to join, or have just left.
  Membership membership;
  // Only a leader knows these.
  bool membership_is_committed = false;  // In its own term.
  ReplicaId awaited_by_change = 0;
};

}  // namespace grove
