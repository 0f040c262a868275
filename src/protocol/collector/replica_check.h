#pragma once

#include <span>

#include "base/backoff.h"
#include "protocol/consensus/replica_status.h"
#include "protocol/wire/ailment.h"

namespace grove {

// What a replica has measured of itself, for the others to compare themselves with.
struct Vitals {
  std::optional<Delays> syncs;
  // As in SelfCheck.
  std::optional<Delays> stalls;
  std::optional<Delays> waits;
  bool is_suspect = false;
  Ailment ailment = Ailment::none;
  bool is_on_probation = false;  // It is slow or has lately been, so it is no heir to another that is.

  // The others should measure their stalls and waits too.
  bool wants_comparison() const { return is_suspect || ailment > Ailment::disk; }
  GROVE_FIELDS(syncs, stalls, waits, is_suspect, ailment, is_on_probation)
};

// Tells whether this replica is far slower than most of the others, and whether one of them should lead
// instead. A wrong verdict costs one handover: docs/dev/slow-parts.md.
class ReplicaCheck {
 public:
  struct Rival {
    ReplicaId id = 0;
    Vitals vitals;
    std::vector<NodeId> linked_relays;  // None unless it could lead.
  };

  // `rivals` are the other replicas that are in reach.
  void judge(const Vitals& own, std::span<const NodeId> linked_relays, std::span<const Rival> rivals,
             std::size_t replica_count, Micros now);

  Ailment ailment() const { return ailment_; }
  bool is_on_probation(Micros now) const { return now < probation_ends_; }
  // The healthy replicas to which it leaves the lead, or none.
  const std::vector<ReplicaId>& heirs() const { return heirs_; }

 private:
  Ailment ailment_ = Ailment::none;
  std::vector<ReplicaId> heirs_;
  // If it is the lead itself that makes a replica slow, the lead would otherwise go round for ever.
  Backoff probation_{60 * second, 3600 * second, 3600 * second};
  Micros probation_ends_ = 0;
};

}  // namespace grove
