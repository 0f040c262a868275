#include "nodes/api/complete_events.h"

#include <fmt/format.h>

#include <ranges>

#include "results/series_index.h"

namespace grove {
namespace {

constexpr std::chrono::milliseconds look_interval{50};

}  // namespace

CompleteEvents::CompleteEvents(const Backend& backend, Query query, View view)
    : EventWriter(backend, std::move(query), std::move(view)), cursor_(first_cursor()) {
  watch_groups();
}

void CompleteEvents::watch_groups() {
  const Filter& filter = query_.filter;
  if (!filter.group_by) return;
  const auto can_change = [&](const std::string& tag) {
    return !view_.timeline->index->column(*view_.timeline, tag)->is_in_every_group;
  };
  if (filter.limit || std::ranges::any_of(*filter.group_by, can_change) ||
      std::ranges::any_of(std::views::keys(filter.tags), can_change))
    cursor_.require_same_groups(rows_.selection().groups());
}

CompleteCursor CompleteEvents::first_cursor() {
  if (query_.choice.top != 0)
    throw UserError(
        "rows become complete one by one, so a stream cannot rank them: ask for final ones instead");
  query_.prepare_to_follow(view_);
  begin_record();
  RankedSeries series = RankedSeries::of(view_);
  if (query_.cursor.empty()) return {query_.rounds.first, std::move(series)};
  return {query_.cursor, std::move(series)};
}

void CompleteEvents::write_rows() {
  if (query_.window == Listing::whole_range) add_event("to", std::to_string(query_.rounds.end));
  while (true) {
    view_.step();
    const std::vector<Round> ends = complete_below();
    while (std::optional<CompleteCursor::Batch> batch = cursor_.next(rows_.selection().groups(), ends)) {
      batch_ = std::move(*batch);
      pass_rounds_before_series();
      // An id can go back further than the query.
      if (!batch_.rounds.empty())
        rows_.selection().require_exact_from(batch_.rounds.first, batch_.rounds.end);
      rows_.selection().require_whole(view_, batch_.rounds, batch_.places);
      pass_dropped_rounds();
      write_batch();
    }
    if (is_in_doubt()) check_sent(cursor_.sent(rows_.selection().groups()));
    if (!is_in_doubt() && (ends.empty() ? view_.final_below : std::ranges::min(ends)) >= query_.rounds.end)
      return;
    if (!wait(look_interval)) continue;
    cursor_.follow(RankedSeries::of(view_));
    watch_groups();
  }
}

std::string CompleteEvents::position() {
  cursor_.advance(rows_.selection().groups(), batch_.places, batch_.rounds.first);
  return fmt::format("id: {}:{}\n", cursor_.text(rows_.selection().groups()), record_->text());
}

std::vector<Round> CompleteEvents::complete_below() const {
  const Round end = query_.rounds.end;
  std::vector<Round> ends;
  RoundRange window;  // Neighbours mostly share it.
  const std::vector<Selection::Group>& groups = rows_.selection().groups();
  for (auto group = groups.begin(); group != groups.end();) {
    // The cursor knows a group by its first series. So groups that have had the same one go on together.
    Round below = end;
    for (const SeriesId first = group->series.front();
         group != groups.end() && group->series.front() == first; ++group)
      below = std::min(below, group->complete_end(view_));
    if (below < window.first || below >= window.end) window = listing_.window_of(view_, below, {0, end});
    ends.resize(group - groups.begin(), below == end ? end : window.first);
  }
  return ends;
}

// A new series begins at the stream's start, which may lie months before its first row.
void CompleteEvents::pass_rounds_before_series() {
  const Timeline& timeline = *view_.timeline;
  const std::vector<Selection::Group>& groups = rows_.selection().groups();
  const std::span<const SeriesId> ends = timeline.index->series_ends(view_.campus());
  const SeriesId oldest = groups[batch_.places.front()].series.front();
  const std::uint32_t version = std::ranges::upper_bound(ends, oldest) - ends.begin() + 1;
  RoundRange empty = intersection(batch_.rounds, {0, timeline.rounds_of(version).first});
  if (empty.empty()) return;
  // A late reading can stand in for one of its sensor's former series.
  auto series = std::make_shared<std::vector<SeriesId>>();
  for (const std::uint32_t place : batch_.places)
    std::ranges::copy(groups[place].series, std::back_inserter(*series));
  std::ranges::sort(*series);
  for (const Timeline::Correction& correction : timeline.corrections_for(empty)) {
    const RoundRange corrected = intersection(correction.rounds, empty);
    if (!corrected.empty() && std::ranges::binary_search(*series, correction.series))
      empty.end = corrected.first;
  }
  View own = view_;
  own.visible = std::move(series);
  if (!empty.empty()) empty.end = first_occupied(own, empty).value_or(empty.end);
  batch_.rounds.first =
      empty.end == batch_.rounds.end ? empty.end : listing_.window_of(view_, empty.end, batch_.rounds).first;
}

// A site that was away for longer than the retention must not end the stream of all the others.
void CompleteEvents::pass_dropped_rounds() {
  const RoundRange dropped =
      intersection(batch_.rounds, {0, listing_.kept_start(view_, batch_.rounds.first)});
  if (dropped.empty()) return;
  Selection selection = rows_.selection();
  const std::vector<std::uint64_t>& expected = selection.expected(dropped);
  if (std::ranges::any_of(batch_.places, [&](std::uint32_t place) { return expected[place] != 0; }))
    add_event("hint", "Retention dropped some rounds before their rows could be sent.");
  batch_.rounds.first = dropped.end;
}

void CompleteEvents::write_batch() {
  listing_.choose(rows_.selection(), batch_.places);
  rows_.narrow_to(batch_.places);
  listing_.list_complete(view_, batch_.rounds, [&](const Item& item) {
    view_.step();
    batch_.rounds.first = item.closes_at;
    record_->add(item.rounds.first, rows_.digest_of(item));
    add_rows("event: complete\n", item);
    flush_if_full();
    return true;
  });
  cursor_.advance(rows_.selection().groups(), batch_.places, batch_.rounds.end);
  batch_ = {};
}

}  // namespace grove
