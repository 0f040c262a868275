#include "results/history.h"

namespace grove {
namespace {

constexpr std::size_t max_part_cells = std::size_t{1} << 16;

bool starts_minute(const Timeline& timeline, Round round) {
  return timeline.window_of(round, Archive::minute).first == round;
}

// A minute that came from another replica has the extremes of all its rounds, those still kept here too.
// Only final minutes are copied.
bool splits_archived_extremes(const View& view, Round end, Round archived_below) {
  const RoundRange minute = view.timeline->window_of(end, Archive::minute);
  return view.campus().has_extremes() && minute.first < std::min(end, archived_below) &&
         minute.end <= view.final_below;
}

void require_held(const std::vector<RoundRange>& held, RoundRange rounds, Round first_kept) {
  const auto holds = [&](RoundRange part) { return overlap(part, rounds) == rounds; };
  if (!rounds.empty() && std::ranges::none_of(held, holds)) throw RoundsGone(rounds.first, first_kept);
}

}  // namespace

// Calls read(the first round kept), and again if retention has moved that meanwhile.
template <class Read>
auto History::outrun_retention(Read read) const {
  while (true) {
    const Round first_kept = catalog_.view().first_round;
    try {
      return read(first_kept);
    } catch (const RoundsGone&) {
      if (catalog_.view().first_round == first_kept) throw;
    }
  }
}

std::vector<Totals> History::total(const View& view, RoundRange rounds) const {
  return outrun_retention([&](Round first_kept) {
    if (rounds.first >= first_kept) return summaries_.total(view, rounds);
    std::vector<Totals> totals(view.campus().series.size());
    const std::vector<RoundRange> held = archive_.read(*view.timeline, rounds, totals);
    // Rounds are archived just before they are dropped.
    const Round archived_below = std::max(first_kept, held.empty() ? 0 : held.back().end);
    require_held(held, overlap(rounds, {0, archived_below}), first_kept);
    if (!starts_minute(*view.timeline, rounds.first) ||
        (rounds.end < archived_below && !starts_minute(*view.timeline, rounds.end))) {
      throw RoundsGone(rounds.first, first_kept);
    }
    if (splits_archived_extremes(view, rounds.end, archived_below))
      throw RoundsGone(rounds.first, first_kept);
    if (rounds.end > archived_below)
      add_by_series(totals, summaries_.total(view, {archived_below, rounds.end}));
    return totals;
  });
}

Round History::next_occupied(const View& view, RoundRange rounds) const {
  return outrun_retention([&](Round first_kept) {
    if (const RoundRange dropped = overlap(rounds, {0, first_kept}); !dropped.empty()) {
      const Round next = archive_.next_occupied(*view.timeline, dropped);
      require_held(archive_.held(), {dropped.first, next}, first_kept);
      if (next < dropped.end || dropped == rounds) return next;
    }
    return catalog_.next_occupied(overlap(rounds, {first_kept, no_round}));
  });
}

Round History::first_round(const View& view) const {
  const std::vector<RoundRange> lacking = gaps(view);
  if (lacking.empty()) return 0;
  return view.timeline->whole_windows({lacking.back().end, view.first_round}, Archive::minute).first;
}

std::vector<RoundRange> History::gaps(const View& view) const {
  std::vector<RoundRange> lacking;
  Round next = 0;
  for (const RoundRange part : archive_.held()) {
    unite(lacking, overlap({next, part.first}, {0, view.first_round}));
    next = part.end;
  }
  unite(lacking, {next, view.first_round});
  return lacking;
}

HistoryPart History::first_minutes(const View& view, RoundRange rounds) const {
  HistoryPart part{.rounds = {rounds.first, rounds.first}};
  while (part.rounds.end < rounds.end && part.minutes.size() * view.campus().series.size() < max_part_cells) {
    part.rounds.end = next_occupied(view, {part.rounds.end, rounds.end});
    if (part.rounds.end == rounds.end) break;
    const RoundRange minute = view.timeline->window_of(part.rounds.end, Archive::minute);
    part.minutes.emplace(minute.first, total(view, overlap(minute, rounds)));
    part.rounds.end = std::min(minute.end, rounds.end);
  }
  return part;
}

std::optional<HistoryPart> History::part_for(const View& view, const std::vector<RoundRange>& wanted,
                                             Round askers_first_round) const {
  const Timeline& timeline = *view.timeline;
  std::vector<RoundRange> known = archive_.held();
  unite(known, view.final_rounds());
  for (const RoundRange gap : wanted) {
    if (gap.empty()) continue;
    const RoundRange minutes{timeline.window_of(gap.first, Archive::minute).first,
                             timeline.window_of(gap.end - 1, Archive::minute).end};
    for (const RoundRange run : known) {
      const RoundRange whole = timeline.whole_windows(overlap(run, minutes), Archive::minute);
      if (!whole.empty()) return first_minutes(view, whole);
      // On a campus that has fallen silent, the rest of the minute would never come.
      const RoundRange begun{minutes.first, std::max(askers_first_round, view.first_round)};
      if (begun.end < minutes.end && begun.end <= view.final_below && overlap(run, begun) == begun &&
          timeline.window_of(begun.end, Archive::minute).first == begun.first) {
        return first_minutes(view, begun);
      }
    }
  }
  return std::nullopt;
}

Round History::archive_before(const View& view, Round end) {
  archive_.settle();
  if (const auto held = archive_.held(); !held.empty() && held.back().end > view.first_round)
    return held.back().end;
  if (end <= view.first_round) return view.first_round;
  const HistoryPart part = first_minutes(view, {view.first_round, end});
  archive_.add(*view.timeline, part.rounds, part.minutes);
  return part.rounds.end;
}

void History::take(const View& view, HistoryPart part) {
  archive_.settle();
  const Timeline& timeline = *view.timeline;
  const RoundRange dropped = overlap(part.rounds, {0, view.first_round});
  if (dropped.empty() || part.rounds.end > view.final_below) return;
  if (!starts_minute(timeline, part.rounds.end)) {
    // What this replica has of the minute must be taken out, which cannot be done with part of an archived
    // minute, nor with extremes.
    if (part.rounds.end < view.first_round) return;
    if (part.rounds.end > view.first_round && view.campus().has_extremes()) return;
  }
  for (auto& [first, totals] : part.minutes) {
    const RoundRange minute = timeline.window_of(first, Archive::minute);
    require_format(minute.first == first && part.rounds.first <= first && first < part.rounds.end,
                   "another replica's history is not in whole minutes");
    // This replica may have some of the minute, on either side of a gap.
    totals.resize(view.campus().series.size());
    std::vector<Totals> own = summaries_.total(view, overlap(minute, {view.first_round, part.rounds.end}));
    archive_.read(timeline, minute, own);
    subtract_by_series(totals, own);
  }
  archive_.add(timeline, dropped, part.minutes);
}

}  // namespace grove
