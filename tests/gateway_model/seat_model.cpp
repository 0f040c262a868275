#include "gateway_model/seat_model.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace grove::model {
namespace {

using State = SeatModel::State;

SeatModel::Rounds below(int round) { return (1 << round) - 1; }

void raise(std::uint8_t& value, int least) { value = std::max<int>(value, least); }

// 0 if no seat is open.
std::uint8_t open_id(const SeatModel::Table& table) {
  const auto* const seat = std::ranges::find_if(table.seats, &SeatModel::Seat::is_open);
  return seat == table.seats.end() ? 0 : seat->id;
}

}  // namespace

State SeatModel::start() {
  State state;
  state.book.accounts[0].table = state.journals[0].table = {1, 0, 1, {Seat{1, 0, no_end}}};
  state.book.accounts[1].table = state.journals[1].table = {1};
  return state;
}

void SeatModel::for_each_next(const State& state, const Visit& visit) const {
  for (int journal = 0; journal < journal_count; ++journal) {
    for (int seat = 0; seat < seats_per_journal; ++seat) {
      serve(state, journal, seat, visit);
      deliver(state, journal, seat, visit);
    }
    end_unwanted(state, journal, visit);
    adopt(state, journal, visit);
    report(state, journal, visit);
    take_report(state, journal, visit);
    offer(state, journal, visit);
  }
  complete(state, visit);
  operate(state, visit);
}

const char* SeatModel::violation(const State& state, bool is_dead_end) const {
  Rounds acknowledged = 0;
  for (int journal = 0; journal < journal_count; ++journal) {
    for (int seat = 0; seat < seats_per_journal; ++seat) {
      const Rounds own = state.journals[journal].cells[seat].filled;
      if ((acknowledged & own) != 0) return "a reading counts twice";
      acknowledged |= own;
      if ((own & ~state.book.accounts[journal].cells[seat].filled & below(state.book.complete_below)) != 0)
        return "a complete row lacks an acknowledged reading";
    }
    const Table& table = state.journals[journal].table;
    const bool may_wait = table.seats.back().id != 0 || open_id(state.journals[1 - journal].table) != 0;
    if (is_dead_end && open_id(table) != table.wanted_id && !may_wait) return "an edit stalls";
  }
  return is_dead_end && state.book.complete_below < limits_.rounds ? "a series stalls" : nullptr;
}

void SeatModel::serve(const State& state, int journal, int seat, const Visit& visit) const {
  const int first = state.journals[journal].cells[seat].sealed_below;
  const int end = std::min(state.journals[journal].table.seats[seat].end, limits_.rounds);
  for (int round = first; round < end; ++round) {
    State next = state;
    next.journals[journal].cells[seat].filled |= 1 << round;
    visit({"journal {} acknowledges round {}", journal, round}, next);
  }
  State next = state;
  ++next.journals[journal].cells[seat].sealed_below;
  if (first < end) visit({"journal {} seals round {}", journal, first}, next);
}

void SeatModel::deliver(State state, int journal, int seat, const Visit& visit) const {
  Journal& own = state.journals[journal];
  Account& account = state.book.accounts[journal];
  Cells& logged = account.cells[seat];
  if (account.table.seats[seat].id == 0 || account.table.history != state.history ||
      own.table.seats[seat].is_delivered)
    return;
  logged.sealed_below = own.cells[seat].sealed_below;
  if (fault_ == Fault::seal_passes_undelivered_reading)
    visit({"journal {} delivers the seal of seat {}", journal, seat}, state);
  logged.filled = own.cells[seat].filled;
  if (logged.sealed_below >= account.table.seats[seat].end) {
    own.table.seats[seat].is_delivered = true;
    ++own.table.serial;
  }
  visit({"journal {} delivers seat {}", journal, seat}, state);
}

std::uint8_t SeatModel::end_seats(Journal& journal, std::uint8_t earliest) const {
  for (int index = 0; index < seats_per_journal; ++index) {
    Seat& seat = journal.table.seats[index];
    if (seat.is_open()) {
      seat.end = std::max(earliest, journal.cells[index].sealed_below);
      if (fault_ != Fault::seat_ends_at_its_seal)
        raise(seat.end, std::bit_width(journal.cells[index].filled));
    }
    if (!seat.is_delivered) raise(earliest, seat.end);
  }
  ++journal.table.serial;
  return earliest;
}

void SeatModel::end_unwanted(State state, int journal, const Visit& visit) const {
  Journal& own = state.journals[journal];
  if (own.table.wanted_id != 0 || open_id(own.table) == 0) return;
  end_seats(own, 0);
  visit({"journal {} ends its seat", journal}, state);
}

void SeatModel::adopt(State state, int journal, const Visit& visit) const {
  Journal& own = state.journals[journal];
  const Offer offer = std::exchange(own.offer, {});
  auto* const seat = std::ranges::find(own.table.seats, 0, &Seat::id);
  if (offer.id == 0) return;
  const bool is_current = offer.serial == own.table.serial && offer.history == own.table.history;
  if (seat == own.table.seats.end() || (!is_current && fault_ != Fault::journal_takes_an_earlier_offer))
    return visit({"journal {} ignores an offer", journal}, state);
  const std::uint8_t first = end_seats(own, offer.first);
  *seat = {offer.id, first, no_end};
  own.cells[seat - own.table.seats.begin()] = {first};
  visit({"journal {} adopts a seat from round {}", journal, first}, state);
}

void SeatModel::report(State state, int journal, const Visit& visit) {
  Journal& own = state.journals[journal];
  const Table& booked = state.book.accounts[journal].table;
  if (booked.serial == own.table.serial && booked.history == state.history) return;
  if (std::exchange(own.table.history, state.history) != state.history) {
    for (Seat& seat : own.table.seats) seat.is_delivered = false;
  }
  own.report = own.table;
  visit({"journal {} reports", journal}, state);
}

void SeatModel::take_report(State state, int journal, const Visit& visit) const {
  Table report = std::exchange(state.journals[journal].report, {});
  Account& account = state.book.accounts[journal];
  if (report.serial == 0) return;
  if (fault_ == Fault::restore_takes_an_earlier_report) report.history = state.history;
  if (report.history == state.history && report.serial >= account.table.serial) {
    const bool is_later = report.serial > account.offer.serial || report.history > account.offer.history;
    if (is_later &&
        (fault_ != Fault::unadopted_seat_is_awaited_for_ever || open_id(report) == account.offer.id))
      account.offer = {};
    account.table = report;
    for (int seat = 0; seat < seats_per_journal; ++seat)
      raise(account.cells[seat].sealed_below, report.seats[seat].first);
  }
  visit({"the report of journal {} arrives", journal}, state);
}

void SeatModel::offer(State state, int journal, const Visit& visit) const {
  Account& account = state.book.accounts[journal];
  const Table& table = account.table;
  if (table.history != state.history || account.offer.id != 0 || table.wanted_id == 0 ||
      table.wanted_id == open_id(table) || table.seats.back().id != 0)
    return;
  if (open_id(state.book.accounts[1 - journal].table) != 0 ||
      state.book.accounts[1 - journal].offer.id != 0) {
    if (fault_ != Fault::taker_is_offered_at_once) return;
  }
  if (open_id(table) == 0 && is_unheard(state, 1 - journal) &&
      fault_ != Fault::restore_offers_before_all_are_heard)
    return;
  std::uint8_t first = fault_ == Fault::seat_starts_in_complete_rounds ? 0 : state.book.complete_below;
  for (const Account& any : state.book.accounts) {
    for (const Seat& seat : any.table.seats) {
      if (!seat.is_open() && !(seat.is_delivered && fault_ == Fault::delivered_seat_is_forgotten))
        raise(first, seat.end);
    }
  }
  state.journals[journal].offer = account.offer = {table.wanted_id, first, table.serial, table.history};
  visit({"journal {} is offered a seat from round {}", journal, first}, state);
}

void SeatModel::complete(State state, const Visit& visit) const {
  std::uint8_t limit = limits_.rounds;
  for (int journal = 0; journal < journal_count; ++journal) {
    const Account& account = state.book.accounts[journal];
    if (is_unheard(state, journal)) return;
    if (account.offer.id != 0 && fault_ != Fault::offered_seat_is_not_awaited)
      limit = std::min(limit, account.offer.first);
    for (int index = 0; index < seats_per_journal; ++index) {
      const Seat& seat = account.table.seats[index];
      if (seat.id != 0 && !seat.is_delivered) limit = std::min(limit, account.cells[index].sealed_below);
    }
  }
  const int round = state.book.complete_below++;
  if (round < limit) visit({"round {} is complete", round}, state);
}

void SeatModel::operate(const State& state, const Visit& visit) const {
  for (int journal = 0; journal < journal_count && state.edits < limits_.edits; ++journal) {
    for (const int id : {0, state.edits + 2}) {
      State next = state;
      Table& table = next.journals[journal].table;
      ++next.edits;
      ++table.serial;
      if (std::exchange(table.wanted_id, id) != id) visit({"journal {} wants id {}", journal, id}, next);
    }
  }
  if (state.history == limits_.restores) return;
  State next = state;
  next.backup = next.book;
  next.has_backup = true;
  visit({"a backup is made"}, next);
  // No later restore returns to the history that this cuts off, whose final rounds new seats may fill.
  next.book = next.backup = state.backup;
  if (++next.history == limits_.restores) next.backup = {};
  if (state.has_backup) visit({"the backup is restored"}, next);
}

}  // namespace grove::model
