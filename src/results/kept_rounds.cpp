#include "results/kept_rounds.h"

#include "store/query.h"

namespace grove {
namespace {

// The rounds that can only be read together with this one.
RoundRange piece_of(const View& view, Round round) {
  if (round >= view.first_round) return {round, round + 1};
  const Round minutes_from = first_kept(view, store::minute);
  if (round < minutes_from)
    return store::intersection(view.timeline->window_of(round, store::hour), {0, minutes_from});
  return store::intersection(view.timeline->window_of(round, store::minute), {0, view.first_round});
}

}  // namespace

Round first_kept(const View& view, Micros length) {
  if (length == 0) return view.first_round;
  const store::Levels& levels = view.snapshot->levels();
  std::size_t level = levels.count() - 1;
  while (level > 0 && levels.length(level) > length) --level;
  const Round earliest = view.snapshot->manifest().horizon.earliest();
  return std::min(std::max(view.snapshot->kept_from(level), earliest), view.first_round);
}

Round edge_from(const View& view, Round round) {
  const RoundRange piece = piece_of(view, round);
  return piece.first == round ? round : piece.end;
}

Round edge_until(const View& view, Round round) { return piece_of(view, round).first; }

void require_kept(const View& view, Round round, Micros length) {
  if (const Round first = first_kept(view, length); round < first) throw store::RoundsDropped(round, first);
}

void require_edge(const View& view, Round round) {
  if (edge_until(view, round) != round) throw store::RoundsDropped(round, view.first_round);
}

}  // namespace grove
