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

using Member = store::Columns::Member;

// One edit mostly changes many series, so those that leave out the same rounds are read together.
struct PartlyRead {
  RoundSet left_out;
  std::vector<Member> members;
};

void add_shown_rounds(const View& view, const PartlyRead& some, store::Table& out) {
  std::vector<RoundRange> pieces;
  std::vector<std::size_t> rows;
  for (std::size_t row = 0; row < out.rows.size(); ++row) {
    some.left_out.for_each_gap_in(out.rows[row], [&](RoundRange shown) {
      pieces.push_back(shown);
      rows.push_back(row);
    });
  }
  std::map<std::uint32_t, std::uint32_t> own_columns;  // By the column in `out`.
  std::vector<Member> members = some.members;
  for (Member& member : members)
    member.column = own_columns.try_emplace(member.column, own_columns.size()).first->second;
  const store::Columns columns(std::move(members), own_columns.size());
  store::Table part;
  try {
    store::read_windows(*view.snapshot, columns, pieces, part, [&] { view.step(); }, view.reuse);
  } catch (const store::RoundsDropped& dropped) {
    throw UserError(
        "a series changed hands within a minute or hour that is kept only whole, so ask for the times "
        "before and after it: " +
        std::string(dropped.what()));
  }
  add_previews(view, columns, part);
  for (std::size_t piece = 0; piece < rows.size(); ++piece) {
    for (const auto& [column, own] : own_columns)
      out.cells.add(rows[piece] * out.column_count + column, part.at(piece, own));
  }
}

// Of the rounds in `span`, those that the member does not add to its column.
RoundSet left_out_of(const View& view, const ChosenColumns& columns, Member member, RoundRange span) {
  RoundSet rounds;
  const auto add = [&](const auto& sets, const auto& key) {
    if (const auto found = sets.find(key); found != sets.end() && found->second.overlaps(span))
      rounds.add_all(intersection(RoundSet(span), found->second));
  };
  add(columns.left_out, std::pair(member.series, member.column));
  if (view.hidden) add(*view.hidden, member.series);
  return rounds;
}

store::Reuse reuse_for(const View& view, const ChosenColumns& columns) {
  store::Reuse reuse = view.reuse;
  reuse.rows_ahead = columns.rows_ahead;
  return reuse;
}

// read(const store::Columns&) fills `out` from the store with rows for these ranges.
template <class Read>
void read_shown(const View& view, const ChosenColumns& columns, std::span<const RoundRange> ranges,
                store::Table& out, Read read) {
  if (ranges.empty() || (!view.hidden && columns.left_out.empty())) {
    read(columns.all);
    return add_previews(view, columns.all, out);
  }
  const RoundRange span{ranges.front().first, ranges.back().end};
  std::vector<Member> whole;
  std::vector<PartlyRead> partly;
  for (const Member member : columns.members()) {
    RoundSet left_out = left_out_of(view, columns, member, span);
    if (left_out.empty()) {
      whole.push_back(member);
    } else if (!left_out.first_gap_in(span).empty()) {
      auto same = std::ranges::find(partly, left_out, &PartlyRead::left_out);
      if (same == partly.end()) same = partly.insert(same, {std::move(left_out)});
      same->members.push_back(member);
    }
  }
  const store::Columns shown(std::move(whole), columns.count());
  read(shown);
  add_previews(view, shown, out);
  for (const PartlyRead& some : partly) add_shown_rounds(view, some, out);
}

}  // namespace

void read_rounds(const View& view, const ChosenColumns& columns, const RoundSet& rounds, store::Table& out) {
  if (!rounds.empty()) require_kept(view, rounds.ranges().front().first);
  read_shown(view, columns, rounds.ranges(), out, [&](const store::Columns& shown) {
    store::read_rounds(
        *view.snapshot, shown, rounds.ranges(), out, [&] { view.step(); }, reuse_for(view, columns));
  });
}

void read_windows(const View& view, const ChosenColumns& columns, std::span<const RoundRange> windows,
                  store::Table& out) {
  for (const RoundRange window : windows) {
    require_edge(view, window.first);
    require_edge(view, window.end);
  }
  read_shown(view, columns, windows, out, [&](const store::Columns& shown) {
    store::read_windows(*view.snapshot, shown, windows, out, [&] { view.step(); }, reuse_for(view, columns));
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
