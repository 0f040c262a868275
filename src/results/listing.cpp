#include "results/listing.h"

namespace grove {

Round Listing::list_final(const View& view, RoundRange rounds, const Visit& visit) {
  if (window_ != 0) return list_windows(view, rounds, visit);
  return list_rounds(view, overlap(rounds, {0, view.final_below}), true, visit);
}

Round Listing::list_provisional(const View& view, RoundRange rounds, const Visit& visit) {
  if (window_ == 0) return list_rounds(view, overlap(rounds, view.open_rounds()), false, visit);
  const RoundRange counted = overlap(rounds, {0, view.final_below});
  if (!counted.empty()) visit_window(view, counted, false, visit);
  return rounds.end;
}

Round Listing::list_rounds(const View& view, RoundRange rounds, bool final, const Visit& visit) {
  const Round trail = final ? max_listed_empty_rounds : 0;
  const Round start = rounds.first;
  // Found only when needed, which it is not if the first round has a reading.
  std::optional<Round> listed_below;
  const auto is_listed = [&](Round round) {
    if (!listed_below) {
      const RoundRange before = overlap({start - std::min(start, trail), start}, view.final_rounds());
      const std::optional<Round> last = reader_.last_with_reading(view, before);
      listed_below = last ? *last + 1 + trail : 0;
    }
    return round < *listed_below;
  };
  while (!rounds.empty()) {
    const Round occupied = reader_.catalog().next_occupied(rounds);
    if (occupied != rounds.first && !is_listed(rounds.first)) {
      rounds.first = occupied;
      continue;
    }
    reader_.read_some(view, rounds, table_);
    for (; rounds.first < table_.rounds.end; ++rounds.first) {
      const Item item{{rounds.first, rounds.first + 1}, final, table_.row(rounds.first)};
      if (has_reading(item.totals)) listed_below = item.rounds.end + trail;
      if (is_listed(rounds.first) && !visit(item)) return item.rounds.end;
    }
  }
  return rounds.first;
}

Round Listing::list_windows(const View& view, RoundRange rounds, const Visit& visit) {
  while (!rounds.empty() && rounds.first < view.final_below) {
    const Round next = reader_.catalog().next_occupied(overlap(rounds, {0, view.final_below}));
    if (next == rounds.end) return next;
    const RoundRange window =
        window_ == whole_range ? rounds : overlap(view.timeline->window_of(next, window_), rounds);
    if (window.end > view.final_below) return window.first;
    rounds.first = window.end;
    if (!visit_window(view, window, true, visit)) break;
  }
  return rounds.first;
}

bool Listing::visit_window(const View& view, RoundRange rounds, bool final, const Visit& visit) {
  const std::vector<Totals> totals = summaries_.total(view, rounds);
  return !has_reading(totals) || visit({rounds, final, totals});
}

}  // namespace grove
