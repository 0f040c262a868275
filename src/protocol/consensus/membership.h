#pragma once

#include <algorithm>
#include <array>
#include <functional>

#include "protocol/consensus/log_position.h"
#include "protocol/consensus/quorum.h"

namespace grove {

// Which replicas vote: those from 1 to `count`. Every message carries the sender's, and a replica stores a
// later one before it acts on the message. See docs/dev/replication.md.
struct Membership {
  LogPosition since;  // The entry with which a leader made it.
  // 0 on a disk that has yet to learn it.
  std::uint32_t count = 0;
  // While this differs, one replica is joining or leaving, and all needs a majority by both counts.
  std::uint32_t former_count = 0;
  // The leader moves `count` towards it, one replica at a time.
  std::uint32_t wanted_count = 0;
  // Bit N is set if the operator keeps replica N from leading.
  std::uint32_t kept_from_leading = 0;

  bool is_known() const { return count != 0; }
  bool is_changing() const { return former_count != count || wanted_count != count; }
  ReplicaId last_voter() const { return std::max(count, former_count); }
  bool has(ReplicaId id) const { return id <= last_voter(); }
  bool keeps_from_leading(ReplicaId id) const { return (kept_from_leading >> id & 1) != 0; }
  // Any other member leads only while none of these can.
  bool prefers_as_leader(ReplicaId id) const {
    return id <= std::min({count, former_count, wanted_count}) && !keeps_from_leading(id);
  }

  // A restored log has the replicas that are installed now, whichever there were at the time of its backup.
  Membership for_restore() const { return {.kept_from_leading = kept_from_leading}; }

  // The highest value that a majority has reached.
  template <class ValueOf>
  std::uint64_t reached_by_majority(ValueOf value_of) const {
    const auto among = [&](unsigned voters) {
      std::array<std::uint64_t, replica_counts.back()> values{};
      for (ReplicaId id = 1; id <= voters; ++id) values.at(id - 1) = value_of(id);
      std::ranges::sort(values, std::greater<>());
      return values.at(majority_of(voters) - 1);
    };
    return former_count == count ? among(count) : std::min(among(count), among(former_count));
  }

  // For one that has been read. A lone replica stores none.
  bool is_valid() const {
    const auto is_count = [](unsigned each) { return each > 1 && is_replica_count(each); };
    return !is_known() || (is_count(count) && is_count(former_count) && is_count(wanted_count) &&
                           last_voter() - std::min(count, former_count) <= 1);
  }

  auto operator<=>(const Membership&) const = default;
  GROVE_FIELDS(since, count, former_count, wanted_count, kept_from_leading)
};

}  // namespace grove
