#include "nodes/api/round_events.h"

#include <fmt/compile.h>

#include <utility>

#include "results/recent_changes.h"

namespace grove {
namespace {

// A round is sent as provisional only if it is still open after one to two of these, so that a healthy campus
// does not send each twice. A replay at full speed takes longer to be final, and a window is in no hurry.
constexpr std::chrono::milliseconds live_ripening_time{30};
constexpr std::chrono::milliseconds slow_ripening_time{500};
// Rounds may stay open for a week, but few readings come later than this many.
constexpr std::size_t most_fingerprints = 1024;

}  // namespace

RoundEvents::RoundEvents(const Backend& backend, Query query, View view, bool follows)
    : EventWriter(backend, std::move(query), std::move(view)) {
  if (!follows) return;
  query_.prepare_to_follow(view_);
  begin_record();
  if (query_.record.empty()) record_->set_corrected_through(view_.applied);
  if (is_in_doubt()) record_->set_corrected_through(0);
}

// The id stays a plain round, since programs read it as one.
std::string RoundEvents::position() {
  std::string lines = has_id_ ? fmt::format(FMT_COMPILE("id: {}\n"), query_.rounds.first) : "";
  if (record_) lines += fmt::format(FMT_COMPILE("position: {}:{}\n"), query_.rounds.first, record_->text());
  return lines;
}

void RoundEvents::write_rows() {
  listing_.choose(rows_.selection(), rows_.selection().places());
  record_ ? follow() : write_what_exists();
}

void RoundEvents::follow() {
  // Or the replica on which a reader goes on would choose a later end.
  if (query_.window == Listing::whole_range) add_event("to", std::to_string(query_.rounds.end));
  // All that is open now, without a look through the entries that brought it.
  seen_index_ = view_.applied;
  ripening_ = record_->provisional();
  ripening_.add(view_.open_rounds());
  Stream::Clock::time_point last_tick = Stream::Clock::now();
  for (write_final(); !query_.rounds.empty() || is_in_doubt(); write_final()) {
    if (!query_.only_final && has_passed(ripening_time(), last_tick)) write_overdue();
    if (wait(query_.only_final ? Stream::heartbeat : std::min(Stream::heartbeat, ripening_time()))) {
      listing_.choose(rows_.selection(), rows_.selection().places());
      fingerprints_.clear();
    }
  }
}

void RoundEvents::write_what_exists() {
  if (query_.horizon != no_round) add_event("to", std::to_string(query_.pinned_end(view_)));
  write_final();
  // Nothing comes twice here, so a reader can resume among the provisional results too.
  const auto write_once = [&](const Item& item) {
    write_item(item, /*moves_on=*/true);
    return true;
  };
  if (!query_.only_final) listing_.list_provisional(view_, query_.rounds, write_once, query_.horizon);
}

void RoundEvents::write_final() {
  if (is_in_doubt()) {
    const std::span<const std::uint32_t> places = rows_.selection().places();
    const CompleteCursor::Batch sent{{places.begin(), places.end()}, {0, query_.rounds.first}};
    check_sent({&sent, 1});
  }
  const Round end = listing_.list_final(view_, query_.rounds, [&](const Item& item) {
    withdraw({query_.rounds.first, item.rounds.first});
    write_item(item, /*moves_on=*/true);
    return true;
  });
  withdraw({query_.rounds.first, end});
  query_.rounds.first = end;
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
  for (const RoundRange rounds : ripe.ranges()) {
    RoundRange rest = intersection(rounds, kept);
    listing_.list_provisional(view_, rest, [&](const Item& item) {
      withdraw({std::exchange(rest.first, item.closes_at), item.rounds.first});
      record_->add_provisional({item.rounds.first, item.closes_at});
      if (is_news(item)) write_item(item, /*moves_on=*/false);
      return true;
    });
    withdraw(rest);
  }
  if (record_->provisional().end() <= ended_below) record_->set_corrected_through(seen_before);
}

bool RoundEvents::is_news(const Item& item) {
  if (rows_.has_meters()) return true;
  view_.step();
  const std::uint64_t print = rows_.fingerprint_of(view_, item);
  const auto [known, is_first] = fingerprints_.try_emplace(item.rounds.first, print);
  const bool differs = is_first || std::exchange(known->second, print) != print;
  if (fingerprints_.size() > most_fingerprints) fingerprints_.erase(fingerprints_.begin());
  return differs;
}

const RoundSet& RoundEvents::uncorrected() {
  if (!uncorrected_ || uncorrected_->first != view_.applied) {
    const LogIndex since = record_->corrected_through();
    uncorrected_.emplace(view_.applied,
                         since == 0 ? RoundSet({0, no_round}) : view_.changes->between(since, view_.applied));
  }
  return uncorrected_->second;
}

void RoundEvents::withdraw(RoundRange rounds) {
  if (!record_ || rounds.empty() || !record_->provisional().overlaps(rounds)) return;
  fingerprints_.erase(fingerprints_.lower_bound(rounds.first), fingerprints_.lower_bound(rounds.end));
  // A record from an id also has rounds between those that were sent.
  const RoundSet stale = intersection(intersection(RoundSet(rounds), record_->provisional()), uncorrected());
  store::Table empty{.column_count = stale.empty() ? 0 : rows_.selection().columns().count()};
  empty.cells.resize(empty.column_count);
  for (Round next = 0; const RoundRange run : stale.ranges()) {
    for (next = std::max(next, run.first); next < run.end; next = empty.rows.front().end) {
      empty.rows = {listing_.window_of(view_, next, query_.rounds)};
      write_item({.table = &empty, .closes_at = no_round}, /*moves_on=*/false);
    }
  }
  record_->remove_provisional(rounds);
}

void RoundEvents::write_item(const Item& item, bool moves_on) {
  view_.step();
  if (moves_on) query_.rounds.first = item.closes_at;
  if (moves_on && record_) {
    record_->add(item.rounds.first, rows_.digest_of(item));
    record_->remove_provisional({0, item.closes_at});
  }
  has_id_ = moves_on;
  add_rows(item.final ? "event: final\n" : "event: provisional\n", item);
  end_event();
  has_id_ = true;
  flush_if_full();
}

}  // namespace grove
