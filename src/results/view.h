#pragma once

#include <algorithm>
#include <memory>
#include <string>
#include <vector>

#include "base/errors.h"
#include "base/units.h"
#include "results/pace.h"
#include "results/timeline.h"
#include "store/reuse.h"

namespace grove {

class Previews;
class RecentChanges;
namespace store {
class Snapshot;
}

// By series: the rounds that a limited reader may not read. Most series have none.
using HiddenRounds = std::map<SeriesId, RoundSet>;

// Where the run of left-out rounds ends that begins at `round`, unless it may yet get shorter.
inline Round settled_end_of_gap(const RoundSet& left_out, Round round) {
  const Round end = left_out.first_missing(round);
  return end == unsettled_end ? round : end;
}

// The results as of one log entry. Reads through one view agree with each other.
struct View {
  LogIndex applied = 0;
  Micros written_unix = 0;   // Of that entry, or 0.
  Micros waiting_since = 0;  // When the round final_below became the first that is open, if it is open.
  Round first_round = 0;     // Retention has dropped the rounds before it.
  Round final_below = 0;
  Round present_end = 0;                     // A reading from here on is from a wrong clock.
  Round shared_end = 0;                      // One from here on is of a sender that is ahead of the campus.
  Round reached = 0;                         // No round from it on has a reading.
  std::shared_ptr<const Timeline> timeline;  // Null until the log has a campus.
  // By series, as of this entry or a recent one: no reading can be added before that round.
  std::shared_ptr<const std::vector<Round>> complete_below;
  Micros longest_lateness = 0;  // Likewise: how long any gateway keeps a round open after its end.
  std::shared_ptr<const store::Snapshot> snapshot;  // The sums. Null without a timeline.
  std::shared_ptr<const Previews> previews;         // Repeats to add to those. May be null.
  std::shared_ptr<const RecentChanges> changes;     // It also learns of later entries.
  Pace* pace = nullptr;                             // Of the reader, if it is a client's.
  store::Reuse reuse;                               // Likewise.
  // If set, only the readings of these series make a round occupied.
  std::shared_ptr<const std::vector<SeriesId>> visible;
  std::shared_ptr<const HiddenRounds> hidden;  // Reads leave them out. Null if there are none.

  // Reads call it between short pieces of work, under no lock. Throws Cancelled.
  void step() const {
    if (pace != nullptr) pace->step();
  }

  const Campus& campus() const { return *timeline->campus; }
  RoundRange final_rounds() const { return {first_round, std::max(first_round, final_below)}; }
  RoundRange open_rounds() const { return {final_rounds().end, std::max(final_rounds().end, reached)}; }

  // No reading of the series can still be added before this round.
  Round complete_end(SeriesId series) const {
    const Round end = std::max(
        final_below, complete_below && series < complete_below->size() ? (*complete_below)[series] : 0);
    return hidden && hidden->contains(series) ? settled_end_of_gap(hidden->at(series), end) : end;
  }
};

}  // namespace grove
