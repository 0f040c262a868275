#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "model/campus/campus.h"
#include "upgrade/format_8/frontiers.h"
#include "upgrade/format_8/unchanged.h"

namespace grove::format_8 {

// What a gateway's lease has beside that of any other source.
struct Seating {
  JournalId journal = 0;
  Revision order;
  Seats seats;
  Round rows_end = no_round;
  // A sensor's leases send their rows one after another, on the track that Frontiers keeps for it.
  bool has_track = false;
  RoundSet rows;  // While it has none.

  GROVE_FIELDS(journal, order, seats, rows_end, has_track, rows)
};

struct Lease {
  std::uint64_t token = 0;
  std::uint64_t incarnation = 0;
  SegmentId segment = 0;
  SensorSet sensors;
  std::vector<LeaseRun> runs;
  // The lease's sensors move together once they have started, so the first to start shows where it stands.
  SensorId first_starter = 0;
  std::vector<RoundRange> late;  // Rounds that became final without it, or that it lacked when it ended.
  LeaseState state = LeaseState::active;
  Round end_frontier = 0;     // Once it is not active.
  Micros changed_unix = 0;    // When it ended.
  RoundSet reported;          // As in a Grant.
  bool is_end_known = false;  // Its source has asked since it ended for good.
  Stints stints;

  // Its holder acknowledges readings to others, so only that or the operator ends it.
  bool binding = false;
  Seal seal;
  std::uint64_t supplements = 0;
  Round repeated_below = 0;   // As in a Supplement.
  Round supplements_end = 0;  // None has filled a cell from this round on.
  std::optional<Seating> seating;

  bool binds() const { return binding && state == LeaseState::active; }
  bool has_track() const { return state == LeaseState::active && (!seating || seating->has_track); }
  // All that it has reported or skipped.
  RoundSet passed(const Frontiers& frontiers) const {
    return has_track() ? frontiers.rounds_of(first_starter)
           : seating   ? seating->rows
                       : RoundSet({0, end_frontier});
  }
  Round frontier(const Frontiers& frontiers) const {
    return has_track() ? frontiers.frontier(first_starter)
           : seating   ? seating->rows.first_missing()
                       : end_frontier;
  }
  // It can add nothing before this round.
  Round closed_below(const Frontiers& frontiers) const {
    const Round next_row = frontier(frontiers);
    if (!seal.trails) return next_row;
    return has_rows_left(frontiers) ? std::min(next_row, seal.below) : seal.below;
  }
  bool has_rows_left(const Frontiers& frontiers) const {
    return !seating || frontier(frontiers) < seating->rows_end;
  }
  BindingState binding_state(const Campus& campus, Micros unix_time) const {
    return {seal, supplements, unix_time, campus.version};
  }
  // Sensors come in order of id.
  void append(SensorId sensor, const LeaseRun& run, Round& first_start) {
    if (run.start < first_start) std::tie(first_starter, first_start) = std::pair(sensor, run.start);
    if (!runs.empty() && runs.back().series == run.series && runs.back().start == run.start &&
        runs.back().taken == run.taken) {
      ++runs.back().count;
    } else {
      runs.push_back(run);
    }
  }

  GROVE_FIELDS(token, incarnation, segment, sensors, runs, first_starter, late, state, end_frontier,
               changed_unix, reported, is_end_known, stints, binding, seal, supplements, repeated_below,
               supplements_end, seating)
};

}  // namespace grove::format_8
