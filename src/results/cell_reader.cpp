#include "results/cell_reader.h"

#include <chrono>

#include "results/kept_rounds.h"
#include "results/recent_changes.h"
#include "results/repeat_cells.h"

namespace grove {
namespace {

// Of its first `count` rounds, or no_round if it has fewer.
Round end_of_first(const RoundSet& set, Round count) {
  for (const RoundRange run : set.ranges()) {
    if (run.size() >= count) return run.first + count;
    count -= run.size();
  }
  return no_round;
}

// Calls visit(RoundRange) for each run of these rounds that the reader may read in the series.
template <class Visit>
void for_each_shown(const View& view, SeriesId series, RoundRange rounds, Visit visit) {
  if (!view.hidden || !view.hidden->contains(series)) return visit(rounds);
  view.hidden->at(series).for_each_gap_in(rounds, visit);
}

void add_shown_rounds(const View& view, store::Columns::Member member, store::Table& out) {
  std::vector<RoundRange> pieces;
  std::vector<std::size_t> rows;
  for (std::size_t row = 0; row < out.rows.size(); ++row) {
    for_each_shown(view, member.series, out.rows[row], [&](RoundRange shown) {
      pieces.push_back(shown);
      rows.push_back(row);
    });
  }
  const store::Columns alone = store::Columns::each_of({&member.series, 1});
  store::Table part;
  try {
    store::read_windows(*view.snapshot, alone, pieces, part, [&] { view.step(); });
  } catch (const store::RoundsDropped& dropped) {
    throw UserError(
        "a series changed hands within a minute or hour that is kept only whole, so ask for the times "
        "before and after it: " +
        std::string(dropped.what()));
  }
  add_previews(view, alone, part);
  for (std::size_t piece = 0; piece < rows.size(); ++piece)
    out.cells.add(rows[piece] * out.column_count + member.column, part.at(piece, 0));
}

// read(const Columns&) fills `out` from the store.
template <class Read>
void read_shown(const View& view, const store::Columns& columns, store::Table& out, Read read) {
  if (!view.hidden) {
    read(columns);
    return add_previews(view, columns, out);
  }
  std::vector<store::Columns::Member> whole;
  std::vector<store::Columns::Member> partly_hidden;
  for (const store::Columns::Member member : columns.members())
    (view.hidden->contains(member.series) ? partly_hidden : whole).push_back(member);
  const store::Columns shown(std::move(whole), columns.count());
  read(shown);
  add_previews(view, shown, out);
  for (const store::Columns::Member member : partly_hidden) add_shown_rounds(view, member, out);
}

}  // namespace

void read_rounds(const View& view, const store::Columns& columns, const RoundSet& rounds, store::Table& out) {
  if (!rounds.empty()) require_kept(view, rounds.ranges().front().first);
  read_shown(view, columns, out, [&](const store::Columns& shown) {
    store::read_rounds(*view.snapshot, shown, rounds.ranges(), out, [&] { view.step(); });
  });
}

void read_windows(const View& view, const store::Columns& columns, std::span<const RoundRange> windows,
                  store::Table& out) {
  for (const RoundRange window : windows) {
    require_edge(view, window.first);
    require_edge(view, window.end);
  }
  read_shown(view, columns, out, [&](const store::Columns& shown) {
    store::read_windows(*view.snapshot, shown, windows, out, [&] { view.step(); });
  });
}

std::span<const SeriesId> occupying_series(const View& view) {
  return view.visible ? std::span(*view.visible) : std::span(&store::all_series, 1);
}

std::optional<Round> first_occupied(const View& view, RoundRange rounds) {
  const Round none = rounds.end;
  for (const SeriesId series : occupying_series(view)) {
    for_each_shown(view, series, rounds, [&](RoundRange shown) {
      rounds.end = std::min(rounds.end, view.snapshot->first_occupied(shown, series).value_or(no_round));
    });
  }
  if (const RoundSet repeated = previewed(view, rounds); !repeated.empty())
    return repeated.ranges().front().first;
  return rounds.end == none ? std::nullopt : std::optional(rounds.end);
}

std::optional<Round> last_occupied(const View& view, RoundRange rounds) {
  std::optional<Round> last;
  for (const SeriesId series : occupying_series(view)) {
    const RoundRange later = intersection(rounds, {last ? *last + 1 : view.first_round, no_round});
    if (later.empty()) break;
    for_each_shown(view, series, later, [&](RoundRange shown) {
      last = std::max(last, view.snapshot->last_occupied(shown, series));
    });
  }
  const RoundSet repeated =
      previewed(view, intersection(rounds, {last ? *last + 1 : view.first_round, no_round}));
  return repeated.empty() ? last : repeated.end() - 1;
}

RoundSet occupied(const View& view, RoundRange rounds, std::size_t most) {
  rounds = intersection(rounds, {view.first_round, no_round});
  RoundSet found = previewed(view, rounds);
  rounds.end = std::min(rounds.end, end_of_first(found, most));
  for (const SeriesId series : occupying_series(view)) {
    const RoundRange unknown{found.first_missing(rounds.first), rounds.end};
    if (unknown.empty()) break;
    for_each_shown(view, series, unknown,
                   [&](RoundRange shown) { found.add_all(view.snapshot->occupied(shown, most, series)); });
    rounds.end = std::min(rounds.end, end_of_first(found, most));
    view.step();
  }
  return intersection(found, RoundSet(rounds));
}

RoundSet changed_since(const View& view, LogIndex index) {
  return intersection(view.changes->between(index, view.applied), RoundSet(view.open_rounds()));
}

std::optional<Round> newest_round(const View& view) {
  // In a quiet campus, the clock may have come far since the last entry.
  const Micros now = std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  const Round timely = view.timeline ? std::min(view.present_end, view.timeline->first_round_at(now)) : 0;
  return last_occupied(view, {0, std::min(view.reached, std::max(view.shared_end, timely))});
}

Round newest_end(const View& view) {
  const std::optional<Round> last =
      last_occupied(view, intersection(view.open_rounds(), {0, view.present_end}));
  return last ? *last + 1 : view.final_rounds().end;
}

}  // namespace grove
