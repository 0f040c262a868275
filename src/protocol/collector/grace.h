#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "model/moments/weighted_median.h"
#include "protocol/collector/segment_board.h"
#include "protocol/ledger/ledger.h"
#include "protocol/wire/messages.h"

namespace grove {

// Decides when rounds stop waiting for a sensor, on the leader's clock. It never decides a verdict.
class Grace {
 public:
  explicit Grace(Micros now) : started_(now) {}

  struct Overdue {
    // The expected sensors that have used up their grace, or the outage time while none of their relays was
    // reached.
    SensorSet expired;
    // Those that took part in the last uploads and merely ended a little before the others.
    Excuse excused;
  };
  // Call it regularly.
  Overdue overdue(const Ledger& ledger, const Tempo& tempo, const RoundSet& reached,
                  const SegmentBoard& board, Micros now, Micros unix_time);
  // Whether most sensors were cut off at the last call, so that no grace runs.
  bool is_paused() const { return is_paused_; }
  // Time in which no source could move is not held against any.
  void restart(Micros now);
  // A source that asks to go on with readings in hand is not overdue: it is repairs that hold it up.
  void on_attach(const Ledger& ledger, const Attach& attach, Micros now);

 private:
  // Kept under the first starter of each lease.
  struct Motion {
    std::uint64_t incarnation = 0;
    Round rounds = 0;  // How many it has in the log.
    Micros moved_at = 0;
  };
  // When each round was reached.
  class Milestones {
   public:
    // It forgets what is older than `memory`.
    void note(Round reached, Micros memory, Micros now);
    void clear() { all_.clear(); }
    Round reached_at(Micros time) const;
    Micros last_change() const { return all_.back().time; }

   private:
    struct Milestone {
      Micros time = 0;
      Round reached = 0;
    };
    std::deque<Milestone> all_;
  };

  Motion& observe(const Ledger& ledger, const Lease& lease, Micros now);
  Round due_after(const Milestones& milestones, Micros wait, Micros now) const;
  static Round reached_by_most(const Ledger& ledger);

  Micros started_;
  bool is_paused_ = false;
  Round spoken_below_seen_ = 0;
  std::vector<Micros> cut_off_at_;  // By segment: when it last had no path.
  std::unordered_map<SensorId, Motion> motions_;
  Milestones of_most_;
  // For the sensors that have said goodbye. They would otherwise be the majority that sets their own grace.
  Milestones of_present_;
};

}  // namespace grove
