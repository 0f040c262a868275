#pragma once

#include <functional>

#include "io/http/quota.h"
#include "results/calendar.h"
#include "results/selection.h"

namespace grove {

// The results of one round, or of one window: a row of a table.
struct Item {
  const store::Table* table = nullptr;
  std::size_t row = 0;
  bool final = false;
  RoundRange rounds = table->rows[row];
  // A series is complete once it can gain nothing before this round. The newest window stops short of it.
  Round closes_at = rounds.end;

  store::Cell at(std::size_t column) const { return table->at(row, column); }
};

// The first `most` of these rounds that have a reading, or have one among the `trail` before them.
RoundSet listed_rounds(const View& view, RoundRange rounds, Round trail, std::size_t most);

// Decides which rounds and windows are listed, and reads them in order. For one thread.
class Listing {
 public:
  // A final round with no reading is listed only if one of this many before it has a reading. So a short
  // gap shows as counts of 0, and a long one costs nothing.
  static constexpr Round max_listed_empty_rounds = 100;
  // A window of this length holds the whole range that was asked for.
  static constexpr Micros whole_range = never;
  // A table has one row, or at most so many cells, unless it finds spare memory.
  static constexpr std::size_t own_cells = 1 << 13;
  static constexpr std::size_t cell_bytes = sizeof(store::Sums) + sizeof(Extremes);
  // Each table decodes a chunk of every series from its start, which takes about so many rows to pay off.
  static constexpr std::size_t efficient_rows = 256;

  // Returns whether it wants another.
  using Visit = std::function<bool(const Item&)>;

  // `window` is a length of time, or 0 for single rounds. It never waits for `spare_bytes`.
  explicit Listing(Micros window, Calendar calendar = {}, Quota* spare_bytes = nullptr)
      : window_(window), calendar_(calendar), spare_bytes_(spare_bytes) {}

  // From now on, items have these columns. The caller will probably stop after `likely_items`.
  void choose(ChosenColumns columns, std::size_t likely_items = SIZE_MAX);
  // Likewise for the groups at these places, in the selection's hours.
  void choose(const Selection& selection, std::span<const std::uint32_t> places,
              std::size_t likely_items = SIZE_MAX);

  // Each lists from the start of `rounds`, and returns the round to go on from.
  Round list_final(const View& view, RoundRange rounds, const Visit& visit);
  // Lists the open rounds, or the windows that are not final, that have a reading and start before `horizon`.
  Round list_provisional(const View& view, RoundRange rounds, const Visit& visit, Round horizon = no_round);
  // For rounds in which the columns are complete. It lists them as they will be listed once they are final.
  Round list_complete(const View& view, RoundRange rounds, const Visit& visit);

  // The window of `round`, as far as it lies in `rounds`.
  RoundRange window_of(const View& view, Round round, RoundRange rounds) const;
  // The first round from this one on at which retention lets the listing start.
  Round kept_start(const View& view, Round round) const;
  // Throws store::RoundsDropped if it cannot list from the start of `rounds`.
  void require_start(const View& view, RoundRange rounds) const;

 private:
  // The longest of hours, minutes and single rounds (0) that every window is made of.
  Micros grain(const View& view) const;
  // How many rows the next table may have. It takes what they need from the spare memory.
  std::size_t next_table_rows(RoundRange rounds, const View& view, std::optional<Quota::Share>& room);
  void read(const View& view, const RoundSet& rounds, store::Table& table) const;
  void read(const View& view, std::span<const RoundRange> windows, store::Table& table) const;
  Round list_rounds(const View& view, RoundRange rounds, Round trail, const Visit& visit);
  // Lists the windows that start before `horizon`, and counts their rounds up to it. From `counted_below` on,
  // it counts them only up to a window's last reading.
  Round list_windows(const View& view, RoundRange rounds, Round horizon, Round counted_below,
                     const Visit& visit);

  Micros window_;
  Calendar calendar_;
  Quota* spare_bytes_;
  ChosenColumns columns_{store::Columns({}, 0)};
  std::shared_ptr<const LocalHours> hours_;
  std::size_t likely_items_ = SIZE_MAX;
};

}  // namespace grove
