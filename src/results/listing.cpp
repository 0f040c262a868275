#include "results/listing.h"

namespace grove {

void Listing::narrow_to(const Selection& selection) {
  std::vector<SeriesId>& chosen = chosen_.emplace();
  for (const Selection::Group& group : selection.groups())
    chosen.insert(chosen.end(), group.series.begin(), group.series.end());
  std::ranges::sort(chosen);
  wide_row_.assign(selection.timeline().campus->series.size(), {});
  if (chosen.size() > wide_row_.size() / 2 || selection.has_extremes()) chosen_.reset();
}

std::span<const Sums> Listing::by_series(std::span<const Sums> row) {
  if (!chosen_) return row;
  for (std::size_t column = 0; column < chosen_->size(); ++column)
    wide_row_[(*chosen_)[column]] = row[column];
  return wide_row_;
}

Round Listing::list_final(const View& view, RoundRange rounds, const Visit& visit) {
  if (window_ != 0) return list_windows(view, rounds, true, view.final_below, visit);
  return list_rounds(view, overlap(rounds, {0, view.final_below}), true, visit);
}

Round Listing::list_provisional(const View& view, RoundRange rounds, const Visit& visit, Round horizon) {
  horizon = std::min(horizon, view.open_rounds().end);
  if (window_ != 0) return list_windows(view, rounds, false, horizon, visit);
  return list_rounds(view, overlap(rounds, {view.open_rounds().first, horizon}), false, visit);
}

RoundRange Listing::window_of(const View& view, Round round, RoundRange rounds) const {
  if (window_ == whole_range) return rounds;
  return overlap(
      window_ == 0 ? RoundRange{round, round + 1} : calendar_.window_of(*view.timeline, round, window_),
      rounds);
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
    chosen_ ? reader_.read_some(view, rounds, *chosen_, table_) : reader_.read_some(view, rounds, table_);
    for (; rounds.first < table_.rounds.end; ++rounds.first) {
      const std::span<const Sums> row = table_.row(rounds.first);
      Item item = Item::of_round(table_, rounds.first, final);
      item.totals = by_series(row);
      if (has_reading(row)) listed_below = item.rounds.end + trail;
      if (is_listed(rounds.first) && !visit(item)) return item.rounds.end;
    }
  }
  return rounds.first;
}

Round Listing::list_windows(const View& view, RoundRange rounds, bool final, Round horizon,
                            const Visit& visit) {
  const Round newest_end = final ? view.final_below : reader_.newest_end(view);
  while (!rounds.empty() && rounds.first < horizon) {
    const Round next = history_.next_occupied(view, overlap(rounds, {0, horizon}));
    if (next == rounds.end) return next;
    const RoundRange window = window_of(view, next, rounds);
    if (final ? window.end > view.final_below : next == horizon) return window.first;
    rounds.first = window.end;
    if (!final && window.end <= view.final_below) continue;

    // Rounds that have yet to come are not missing.
    RoundRange counted = overlap(window, {0, horizon});
    if (counted.end > newest_end) {
      const auto stray = reader_.last_with_reading(view, overlap(counted, {newest_end, no_round}));
      counted = overlap(counted, {0, stray ? *stray + 1 : newest_end});
    }
    const std::vector<Totals> totals = history_.total(view, counted);
    table_.assign(totals, view.campus().has_extremes());
    if (has_reading(totals) && !visit({counted, final, table_.cells, window.end, table_.extremes})) break;
  }
  return rounds.first;
}

}  // namespace grove
