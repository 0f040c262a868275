#include "gateway_model/seat_model.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace grove::model {
namespace {

using State = SeatModel::State;

SeatModel::Rounds below(int round) { return (1 << round) - 1; }

void raise(std::uint8_t& value, int least) { value = std::max<int>(value, least); }

}  // namespace

State SeatModel::start() {
  State state;
  state.seats[0].is_adopted = true;
  state.book[0].stage = Stage::adopted;
  return state;
}

void SeatModel::for_each_next(const State& state, const Visit& visit_completed) const {
  const Visit visit = [&](Step step, State next) {
    for (int seat = 0; seat <= next.wanted && !next.awaits_others; ++seat) complete(next, seat);
    visit_completed(step, next);
  };
  for (int seat = 0; seat <= state.wanted; ++seat) {
    accept(state, seat, visit);
    seal(state, seat, visit);
    deliver(state, seat, visit);
  }
  for (int journal = 0; journal < journal_count; ++journal) {
    offer(state, journal, visit);
    adopt(state, journal, true, visit);
    adopt(state, journal, false, visit);
    report(state, journal, visit);
  }
  operate(state, visit);
}

const char* SeatModel::violation(const State& state, bool is_dead_end) const {
  Rounds acknowledged = 0;
  for (int seat = 0; seat <= state.wanted; ++seat) {
    const Rounds own = state.seats[seat].acknowledged;
    const BookedSeat& booked = state.book[seat];
    if ((acknowledged & own) != 0) return "a reading counts twice";
    acknowledged |= own;
    if ((own & ~booked.logged & below(booked.complete_below)) != 0 ||
        (own & ~state.shown[seat] & below(state.shown_complete_below[seat])) != 0)
      return "a complete row lacks an acknowledged reading";
    if (is_dead_end && booked.complete_below < limits_.rounds) return "a series stalls";
  }
  return is_dead_end && !state.seats[state.wanted].is_adopted ? "an edit stalls" : nullptr;
}

bool SeatModel::is_unheard(const State& state, int seat) const {
  return state.journals[limits_.journal_of[seat]].is_unheard;
}

bool SeatModel::may_be_open(const State& state, int seat) const {
  const Stage stage = state.book[seat].stage;
  return stage == Stage::waiting ? is_unheard(state, seat) : stage != Stage::ended;
}

void SeatModel::accept(const State& state, int seat, const Visit& visit) const {
  const JournalSeat& own = state.seats[seat];
  for (int round = own.sealed_below; own.is_adopted && round < std::min(own.end, limits_.rounds); ++round) {
    State next = state;
    next.seats[seat].acknowledged |= 1 << round;
    visit({"seat {} acknowledges round {}", seat, round}, next);
  }
}

void SeatModel::seal(State state, int seat, const Visit& visit) {
  JournalSeat& own = state.seats[seat];
  if (!own.is_adopted || own.sealed_below >= std::min(state.present, own.end)) return;
  visit({"seat {} seals round {}", seat, own.sealed_below++}, state);
}

void SeatModel::deliver(State state, int seat, const Visit& visit) const {
  BookedSeat& booked = state.book[seat];
  if (booked.stage < Stage::adopted || is_unheard(state, seat)) return;
  raise(booked.sealed_below, state.seats[seat].sealed_below);
  if (fault_ == Fault::seal_passes_undelivered_reading) visit({"seat {} delivers its seal", seat}, state);
  booked.logged = state.seats[seat].acknowledged;
  visit({"seat {} delivers what the log lacks", seat}, state);
}

void SeatModel::complete(State& state, int seat) const {
  BookedSeat& booked = state.book[seat];
  bool is_awaited = may_be_open(state, seat) || booked.sealed_below < booked.end;
  if (booked.stage == Stage::offered && fault_ == Fault::offered_seat_is_not_awaited) is_awaited = false;
  raise(booked.complete_below, is_awaited ? std::min(booked.sealed_below, state.present) : state.present);
  state.shown[seat] |=
      booked.logged & below(booked.complete_below) & ~below(state.shown_complete_below[seat]);
  raise(state.shown_complete_below[seat], booked.complete_below);
}

void SeatModel::offer(State state, int journal, const Visit& visit) const {
  Journal& to = state.journals[journal];
  BookedSeat& wanted = state.book[state.wanted];
  const bool is_for_it = limits_.journal_of[state.wanted] == journal && !to.is_unheard;
  bool is_free = is_for_it && wanted.stage == Stage::waiting;
  std::uint8_t first = fault_ == Fault::restore_reopens_the_past ? 0 : state.restored_at;
  if (fault_ != Fault::seat_starts_in_complete_rounds) raise(first, wanted.complete_below);
  for (int seat = 0; seat < state.wanted; ++seat) {
    if (limits_.journal_of[seat] != journal && fault_ != Fault::taker_is_offered_at_once)
      is_free &= !may_be_open(state, seat);
    raise(first, state.book[seat].end);
  }
  if (is_free) {
    wanted.stage = Stage::offered;
    wanted.sealed_below = first;
  }
  const Offer offer{true, to.is_unheard ? std::uint8_t{0} : state.wanted,
                    is_for_it && wanted.stage == Stage::offered ? wanted.sealed_below : no_end};
  const bool has_news = offer.closes_below != to.newest.closes_below || is_free;
  if (!has_news && (!to.is_unheard || to.was_asked)) return;
  to.was_asked = to.is_unheard;
  to.has_newest = false;
  // One earlier offer stays underway, and it may be any of them.
  const Offer last = std::exchange(to.newest, offer);
  visit({"journal {} is offered its seats", journal}, state);
  if (last.is_underway) to.earlier = last;
  visit({"journal {} is offered its seats", journal}, state);
}

void SeatModel::adopt(State state, int journal, bool is_newest, const Visit& visit) const {
  Journal& self = state.journals[journal];
  const Offer offer = is_newest ? self.newest : self.earlier;
  if (!offer.is_underway) return;
  if (!is_newest || fault_ != Fault::journal_takes_an_earlier_offer) self.earlier = {};
  self.newest.is_underway &= !is_newest;
  self.has_newest |= is_newest;
  std::uint8_t first = offer.opens_from;
  for (int seat = 0; seat < offer.closes_below; ++seat) {
    JournalSeat& own = state.seats[seat];
    if (limits_.journal_of[seat] != journal || !own.is_adopted) continue;
    if (own.end == no_end) {
      own.end = std::max(state.present, own.first);
      if (fault_ != Fault::seat_ends_at_the_present) raise(own.end, std::bit_width(own.acknowledged));
    }
    raise(first, own.end);
  }
  JournalSeat& opened = state.seats[offer.closes_below];
  if (offer.opens_from != no_end && !opened.is_adopted) opened = {true, first, no_end, first};
  visit({is_newest ? "journal {} adopts its newest offer" : "journal {} adopts an earlier offer", journal},
        state);
}

// It counts only if it answers the newest offer.
void SeatModel::report(State state, int journal, const Visit& visit) const {
  Journal& self = state.journals[journal];
  const bool answers_newest = self.has_newest && (!self.is_unheard || self.was_asked);
  if (!answers_newest && !(self.is_unheard && fault_ == Fault::restore_takes_an_earlier_report)) return;
  self.is_unheard = self.was_asked = false;
  for (int seat = 0; seat <= state.wanted; ++seat) {
    if (limits_.journal_of[seat] != journal) continue;
    const JournalSeat& own = state.seats[seat];
    BookedSeat& booked = state.book[seat];
    if (!own.is_adopted) {
      if (fault_ != Fault::unadopted_seat_is_awaited_for_ever)
        booked = {.complete_below = booked.complete_below};
      continue;
    }
    booked.stage = own.end == no_end ? Stage::adopted : Stage::ended;
    booked.end = own.end == no_end ? 0 : own.end;
    raise(booked.sealed_below, own.first);
  }
  visit({"journal {} reports its seats", journal}, state);
}

void SeatModel::operate(const State& state, const Visit& visit) const {
  const auto step = [&](bool is_possible, const char* what, const auto& change) {
    if (!is_possible) return;
    State next = state;
    change(next);
    visit({what}, next);
  };
  const bool may_restore = state.restores < limits_.restores;
  step(state.present < limits_.rounds, "a round ends", [](State& next) { ++next.present; });
  step(state.wanted < limits_.edits, "an edit gives the sensor a new seat",
       [](State& next) { ++next.wanted; });
  step(state.awaits_others, "other sensors catch up", [](State& next) { next.awaits_others = false; });
  step(may_restore, "a backup is made", [](State& next) {
    next.backup = next.book;
    next.has_backup = true;
  });
  step(may_restore && state.has_backup, "the backup is restored", [&](State& next) {
    // What it replaces may have been backed up too, and be restored next.
    std::swap(next.book, next.backup);
    if (++next.restores == limits_.restores) next.backup = {};
    next.restored_at = next.present;
    next.awaits_others = true;
    for (Journal& journal : next.journals) {
      journal.is_unheard = fault_ != Fault::restore_trusts_the_backup;
      journal.was_asked = false;
    }
  });
}

}  // namespace grove::model
