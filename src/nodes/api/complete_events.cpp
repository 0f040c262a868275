#include "nodes/api/complete_events.h"

namespace grove {
namespace {

constexpr std::chrono::milliseconds look_interval{50};

}  // namespace

CompleteEvents::CompleteEvents(const Backend& backend, Query query, View view)
    : EventWriter(backend, std::move(query), std::move(view)), cursor_(0) {
  if (query_.choice.top != 0)
    throw UserError(
        "rows become complete one by one, so a stream cannot rank them: ask for final ones instead");
  query_.prepare_to_follow(view_);
  cursor_ =
      query_.cursor.empty() ? CompleteCursor(query_.rounds.first) : CompleteCursor(query_.cursor, view_);
}

void CompleteEvents::write_rows() {
  if (query_.window == Listing::whole_range) add_event("to", std::to_string(query_.rounds.end));
  for (;; wait(look_interval)) {
    view_.step();
    const std::vector<Round> ends = complete_below();
    while (std::optional<CompleteCursor::Batch> batch = cursor_.next(rows_.selection().groups(), ends)) {
      batch_ = std::move(*batch);
      rows_.selection().require_exact_from(batch_.rounds.first);  // An id can go back further than the query.
      pass_dropped_rounds();
      write_batch();
    }
    if ((ends.empty() ? view_.final_below : std::ranges::min(ends)) >= query_.rounds.end) return;
  }
}

std::string CompleteEvents::position() {
  cursor_.advance(rows_.selection().groups(), batch_.places, batch_.rounds.first);
  return cursor_.text(rows_.selection().groups(), view_);
}

std::vector<Round> CompleteEvents::complete_below() const {
  const Round end = query_.rounds.end;
  std::vector<Round> ends;
  RoundRange window;  // Neighbours mostly share it.
  for (const Selection::Group& group : rows_.selection().groups()) {
    Round below = end;
    for (const SeriesId series : group.series) below = std::min(below, view_.complete_end(series));
    if (below < window.first || below >= window.end) window = listing_.window_of(view_, below, {0, end});
    ends.push_back(below == end ? end : window.first);
  }
  return ends;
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
    add_rows("event: complete\n", item);
    flush_if_full();
    return true;
  });
  cursor_.advance(rows_.selection().groups(), batch_.places, batch_.rounds.end);
  batch_ = {};
}

}  // namespace grove
