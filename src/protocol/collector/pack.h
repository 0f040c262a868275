#pragma once

#include <deque>
#include <vector>

#include "protocol/ledger/ledger.h"
#include "protocol/wire/messages.h"

namespace grove {

// Watches how the sources move, on the leader's clock. That decides credit and grace, and never a verdict.
class Pack {
 public:
  explicit Pack(Micros now) : started_(now) {}

  // The round of the slowest source that keeps up. Credit is tied to it, so that sources stay close enough
  // to merge. One that stalls, or is a window behind most, holds nobody back.
  Round floor(const Ledger& ledger, const Tempo& tempo, Micros now);
  // When the floor may move with no help from the log.
  Micros next_stall() const { return next_stall_; }
  // Time in which no source could move is not held against any.
  void forgive(Micros now);

  // The expected sensors that have used up their grace, or the outage time while none of their relays was
  // `reached`. Call it regularly.
  SensorSet overdue(const Ledger& ledger, const Tempo& tempo, const std::vector<bool>& reached, Micros now);
  void restart_grace(Micros now);
  // A source that asks to go on with readings in hand is not overdue: it is repairs that hold it up.
  void on_attach(const Ledger& ledger, const Attach& attach, Micros now);

 private:
  // Kept under the first starter of each lease.
  struct Motion {
    Round frontier = no_round;
    Micros moved_at = 0;
    Micros behind_since = never;
  };
  struct Weighted {
    Round frontier = 0;
    std::uint64_t sensors = 0;
  };
  struct Milestone {
    Micros time = 0;
    Round reached = 0;
  };

  Motion& observe(const Ledger& ledger, SensorId sensor, Micros now);
  static Round reached_by_most(std::vector<Weighted>& frontiers);
  Round due_after(Micros wait, Micros now) const;
  Round reached_by_most_sensors(const Ledger& ledger);

  Micros started_;
  Round spoken_below_seen_ = 0;
  std::vector<Micros> cut_off_at_;  // By segment: when it last had no path.
  std::vector<Motion> motions_;
  std::vector<Weighted> frontiers_;
  Micros next_stall_ = never;
  std::deque<Milestone> milestones_;
};

}  // namespace grove
