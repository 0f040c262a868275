#pragma once

#include "results/view.h"
#include "store/query.h"

// The one way from a view to its cells, for every route. Any thread may call these. They take the view's
// steps, and throw store::RoundsDropped, store::DamagedBlock and Cancelled.
namespace grove {

using store::intersection;

// The columns of a table. A series adds to its column only in the rounds that are not left out.
struct ChosenColumns {
  using LeftOut = std::map<std::pair<SeriesId, std::uint32_t>, RoundSet>;  // By series and column.

  // NOLINTNEXTLINE(google-explicit-constructor): most readers leave nothing out.
  ChosenColumns(store::Columns columns, LeftOut rounds = {})
      : all(std::move(columns)), left_out(std::move(rounds)) {}

  std::size_t count() const { return all.count(); }
  std::span<const store::Columns::Member> members() const { return all.members(); }

  store::Columns all;
  LeftOut left_out;
  std::size_t rows_ahead = 0;  // See store::Reuse.
};

// These replace `out` with a row for each round, or for each window. Windows are in order and do not overlap.
void read_rounds(const View& view, const ChosenColumns& columns, const RoundSet& rounds, store::Table& out);
void read_windows(const View& view, const ChosenColumns& columns, std::span<const RoundRange> windows,
                  store::Table& out);

// For the calls below, the readings of these series are all that there are.
std::span<const SeriesId> occupying_series(const View& view);
// The first of these rounds with a reading. Among dropped rounds, the first whose minute or hour has one.
std::optional<Round> first_occupied(const View& view, RoundRange rounds);
// The last of these rounds that is kept and has a reading.
std::optional<Round> last_occupied(const View& view, RoundRange rounds);
// Those of these rounds that are kept and have a reading, or the first `most` of them.
RoundSet occupied(const View& view, RoundRange rounds, std::size_t most);
// The open rounds whose results the entries after `index` may have changed.
RoundSet changed_since(const View& view, LogIndex index);

// The last round with a reading, final or not, leaving out those of wrong clocks.
std::optional<Round> newest_round(const View& view);
// The end of that round or of the final ones, whichever is later.
Round newest_end(const View& view);

}  // namespace grove
