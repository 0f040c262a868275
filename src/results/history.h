#pragma once

#include <optional>

#include "results/archive.h"
#include "results/summaries.h"

namespace grove {

// Final minutes, as one replica gives them to another. Only the last may be cut short.
struct HistoryPart {
  RoundRange rounds;
  WindowTotals minutes;
};

// Totals over all time: from the summaries for rounds that are kept, and by whole minutes from the archive
// for those that retention has dropped.
class History {
 public:
  History(const RoundReader& reader, const Summaries& summaries, Archive& archive)
      : catalog_(reader.catalog()), summaries_(summaries), archive_(archive) {}

  // For any thread. These two throw RoundsGone if `rounds` cuts a dropped minute, or the archive lacks some.
  std::vector<Totals> total(const View& view, RoundRange rounds) const;
  // The first of `rounds` that may have a reading, or their end.
  Round next_occupied(const View& view, RoundRange rounds) const;
  // From here on, every whole minute can be totalled.
  Round first_round(const View& view) const;
  // The dropped rounds that the archive lacks.
  std::vector<RoundRange> gaps(const View& view) const;
  // The first minutes that it has of those that touch `wanted`. One that is not over is cut short, though not
  // before `askers_first_round`.
  std::optional<HistoryPart> part_for(const View& view, const std::vector<RoundRange>& wanted,
                                      Round askers_first_round) const;

  // For the thread that moves the view's first round.
  // Archives some of the kept rounds before `end`, and returns how far it came.
  Round archive_before(const View& view, Round end);
  // Fills gaps from another replica's part, unless that is ahead of the view.
  void take(const View& view, HistoryPart part);

 private:
  HistoryPart first_minutes(const View& view, RoundRange rounds) const;
  template <class Read>
  auto outrun_retention(Read read) const;

  const Catalog& catalog_;
  const Summaries& summaries_;
  Archive& archive_;
};

}  // namespace grove
