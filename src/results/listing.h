#pragma once

#include <functional>
#include <span>

#include "results/calendar.h"
#include "results/history.h"
#include "results/selection.h"

namespace grove {

// The results of one round, or of one window.
struct Item {
  RoundRange rounds;
  bool final = false;
  std::span<const Sums> totals;  // By series.
  // A series is complete once it can gain nothing before this round. The newest window stops short of it.
  Round closes_at = rounds.end;
  std::span<const Extremes> extremes;  // By series. It may be empty if no series that is read has them.

  static Item of_round(const RoundTable& table, Round round, bool final) {
    return {{round, round + 1}, final, table.row(round), round + 1, table.extremes_row(round)};
  }
};

// Decides which rounds and windows are listed, and reads them in order. For one thread.
class Listing {
 public:
  // A final round with no reading is listed only if one of this many before it has a reading. So a short
  // gap shows as counts of 0, and a long one costs nothing.
  static constexpr Round max_listed_empty_rounds = 100;
  // A window of this length holds the whole range that was asked for.
  static constexpr Micros whole_range = never;

  // Returns whether it wants another.
  using Visit = std::function<bool(const Item&)>;

  // `window` is a length of time, or 0 for single rounds.
  Listing(const RoundReader& reader, const History& history, Micros window, Calendar calendar = {})
      : reader_(reader), history_(history), window_(window), calendar_(calendar) {}

  // From now on, the totals of single rounds need only be right for these series. Call it again after an
  // edit.
  void narrow_to(const Selection& selection);

  // Each lists from the start of `rounds`, and returns the round to go on from.
  Round list_final(const View& view, RoundRange rounds, const Visit& visit);
  // Lists the open rounds, or the windows that are not final, that have a reading and start before `horizon`.
  Round list_provisional(const View& view, RoundRange rounds, const Visit& visit, Round horizon = no_round);

  // The window of `round`, as far as it lies in `rounds`.
  RoundRange window_of(const View& view, Round round, RoundRange rounds) const;

 private:
  std::span<const Sums> by_series(std::span<const Sums> row);
  Round list_rounds(const View& view, RoundRange rounds, bool final, const Visit& visit);
  Round list_windows(const View& view, RoundRange rounds, bool final, Round horizon, const Visit& visit);

  const RoundReader& reader_;
  const History& history_;
  Micros window_;
  Calendar calendar_;
  RoundTable table_;
  std::optional<std::vector<SeriesId>> chosen_;  // Sorted. Unset if reading them all is as quick.
  std::vector<Sums> wide_row_;                   // By series, and empty but for those.
};

}  // namespace grove
