#include "nodes/api/round_events.h"

#include <fmt/compile.h>

#include <utility>

namespace grove {
namespace {

// A round is sent as provisional only if it is still open after one to two of these, so that a healthy campus
// does not send each twice. A replay at full speed takes longer to be final, and a window is in no hurry.
constexpr std::chrono::milliseconds live_ripening_time{30};
constexpr std::chrono::milliseconds slow_ripening_time{500};

}  // namespace

void RoundEvents::write_rows() {
  listing_.choose(rows_.selection(), rows_.selection().places());
  follows_ ? follow() : write_what_exists();
}

void RoundEvents::follow() {
  query_.prepare_to_follow(view_);
  // Or the replica on which a reader goes on would choose a later end.
  if (query_.window == Listing::whole_range) add_event("to", std::to_string(query_.rounds.end));
  // All that is open now, without a look through the entries that brought it.
  seen_index_ = view_.applied;
  ripening_.add(view_.open_rounds());
  Stream::Clock::time_point last_tick = Stream::Clock::now();
  for (write_final(); !query_.rounds.empty(); write_final()) {
    if (!query_.only_final && has_passed(ripening_time(), last_tick)) write_overdue();
    if (wait(query_.only_final ? Stream::heartbeat : std::min(Stream::heartbeat, ripening_time())))
      listing_.choose(rows_.selection(), rows_.selection().places());
  }
}

void RoundEvents::write_what_exists() {
  if (query_.horizon != no_round) add_event("to", std::to_string(query_.pinned_end(view_)));
  write_final();
  // Nothing comes twice here, so a reader can resume among the provisional results too.
  if (!query_.only_final) listing_.list_provisional(view_, query_.rounds, item_writer(true), query_.horizon);
}

void RoundEvents::write_final() {
  query_.rounds.first = listing_.list_final(view_, query_.rounds, item_writer(true));
}

std::chrono::milliseconds RoundEvents::ripening_time() const {
  const bool is_replay =
      backend_.store.rounds_per_s() * static_cast<double>(view_.timeline->period) > 2 * second;
  return is_replay || query_.window != 0 ? slow_ripening_time : live_ripening_time;
}

void RoundEvents::write_overdue() {
  const LogIndex seen_before = std::exchange(seen_index_, view_.applied);
  const RoundSet changed = std::exchange(ripening_, changed_since(view_, seen_before));
  // A window waits until its last round has come.
  Round ended_below = no_round;
  if (query_.window != 0 && !changed.empty()) {
    const Round end = newest_end(view_);
    if (end < query_.rounds.end) ended_below = listing_.window_of(view_, end, query_.rounds).first;
  }
  RoundSet ripe;
  for (const RoundRange rounds : changed.ranges()) {
    ripening_.add(intersection(rounds, {ended_below, no_round}));
    const RoundRange ended =
        intersection(intersection(rounds, query_.rounds), {view_.final_below, ended_below});
    if (ended.empty()) continue;
    ripe.add({listing_.window_of(view_, ended.first, query_.rounds).first,
              listing_.window_of(view_, ended.end - 1, query_.rounds).end});
  }
  const RoundRange kept{listing_.kept_start(view_, query_.rounds.first), query_.rounds.end};
  for (const RoundRange rounds : ripe.ranges())
    listing_.list_provisional(view_, intersection(rounds, kept), item_writer(false));
}

Listing::Visit RoundEvents::item_writer(bool moves_on) {
  return [this, moves_on](const Item& item) {
    view_.step();
    std::string opening = item.final ? "event: final\n" : "event: provisional\n";
    if (moves_on) {
      query_.rounds.first = item.closes_at;
      opening += fmt::format(FMT_COMPILE("id: {}\n"), item.closes_at);
    }
    add_rows(opening, item);
    end_event(/*with_id=*/false);
    flush_if_full();
    return true;
  };
}

}  // namespace grove
