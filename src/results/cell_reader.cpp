#include "results/cell_reader.h"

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

}  // namespace

void read_rounds(const View& view, const store::Columns& columns, const RoundSet& rounds, store::Table& out) {
  if (!rounds.empty()) require_kept(view, rounds.ranges().front().first);
  store::read_rounds(*view.snapshot, columns, rounds.ranges(), out, [&] { view.step(); });
  add_previews(view, columns, out);
}

void read_windows(const View& view, const store::Columns& columns, std::span<const RoundRange> windows,
                  store::Table& out) {
  for (const RoundRange window : windows) {
    require_edge(view, window.first);
    require_edge(view, window.end);
  }
  store::read_windows(*view.snapshot, columns, windows, out, [&] { view.step(); });
  add_previews(view, columns, out);
}

std::span<const SeriesId> occupying_series(const View& view) {
  return view.visible ? std::span(*view.visible) : std::span(&store::all_series, 1);
}

std::optional<Round> first_occupied(const View& view, RoundRange rounds) {
  const Round none = rounds.end;
  for (const SeriesId series : occupying_series(view))
    rounds.end = view.snapshot->first_occupied(rounds, series).value_or(rounds.end);
  if (const RoundSet repeated = previewed(view, rounds); !repeated.empty())
    return repeated.ranges().front().first;
  return rounds.end == none ? std::nullopt : std::optional(rounds.end);
}

std::optional<Round> last_occupied(const View& view, RoundRange rounds) {
  std::optional<Round> last;
  for (const SeriesId series : occupying_series(view)) {
    const RoundRange later = intersection(rounds, {last ? *last + 1 : view.first_round, no_round});
    if (!later.empty()) last = std::max(last, view.snapshot->last_occupied(later, series));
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
    found.add_all(view.snapshot->occupied(unknown, most, series));
    rounds.end = std::min(rounds.end, end_of_first(found, most));
    view.step();
  }
  return intersection(found, RoundSet(rounds));
}

RoundSet changed_since(const View& view, LogIndex index) {
  return intersection(view.changes->between(index, view.applied), RoundSet(view.open_rounds()));
}

std::optional<Round> newest_round(const View& view) {
  return last_occupied(view, {0, std::min(view.reached, view.present_end)});
}

Round newest_end(const View& view) {
  const std::optional<Round> last =
      last_occupied(view, intersection(view.open_rounds(), {0, view.present_end}));
  return last ? *last + 1 : view.final_rounds().end;
}

}  // namespace grove
