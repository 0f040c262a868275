#include "results/cell_reader.h"

#include "results/kept_rounds.h"
#include "results/recent_changes.h"

namespace grove {

void read_rounds(const View& view, const store::Columns& columns, const RoundSet& rounds, store::Table& out) {
  if (!rounds.empty()) require_kept(view, rounds.ranges().front().first);
  store::read_rounds(*view.snapshot, columns, rounds.ranges(), out, [&] { view.step(); });
}

void read_windows(const View& view, const store::Columns& columns, std::span<const RoundRange> windows,
                  store::Table& out) {
  for (const RoundRange window : windows) {
    require_edge(view, window.first);
    require_edge(view, window.end);
  }
  store::read_windows(*view.snapshot, columns, windows, out, [&] { view.step(); });
}

std::optional<Round> first_occupied(const View& view, RoundRange rounds) {
  return view.snapshot->first_occupied(rounds);
}

std::optional<Round> last_occupied(const View& view, RoundRange rounds) {
  return view.snapshot->last_occupied(intersection(rounds, {view.first_round, no_round}));
}

RoundSet occupied(const View& view, RoundRange rounds, std::size_t most) {
  return view.snapshot->occupied(intersection(rounds, {view.first_round, no_round}), most);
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
