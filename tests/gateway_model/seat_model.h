#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "gateway_model/explorer.h"

namespace grove::model {

// One sensor's seats through edits, moves, backups and restores, as docs/dev/gateway.md gives them. A journal
// never forgets, which RosterModel shows, and a restored log hears of each in time. The sender offers any
// round to either gateway at any time, and reports and offers may be late for ever.
class SeatModel {
 public:
  enum class Fault : std::uint8_t {
    none,
    taker_is_offered_at_once,
    seat_ends_at_its_seal,
    seat_starts_in_complete_rounds,
    delivered_seat_is_forgotten,
    offered_seat_is_not_awaited,
    seal_passes_undelivered_reading,
    journal_takes_an_earlier_offer,
    unadopted_seat_is_awaited_for_ever,
    restore_trusts_the_backup,
    restore_takes_an_earlier_report,
    restore_offers_before_all_are_heard,
  };

  static constexpr int journal_count = 2;
  static constexpr int seats_per_journal = 2;
  static constexpr std::uint8_t no_end = 9;
  using Rounds = std::uint8_t;  // A bit for each.

  struct Limits {
    std::uint8_t edits = 0;  // Each changes what one journal wants.
    std::uint8_t rounds = 0;
    std::uint8_t restores = 0;
  };

  struct Seat {
    std::uint8_t id = 0;  // The sensor's. It is 0 until the seat is adopted.
    std::uint8_t first = 0;
    std::uint8_t end = 0;
    bool is_delivered = false;

    bool is_open() const { return end == no_end; }
  };
  // What a journal has committed, and so what its report says.
  struct Table {
    std::uint8_t serial = 0;
    std::uint8_t history = 0;
    std::uint8_t wanted_id = 0;
    std::array<Seat, seats_per_journal> seats;
  };
  struct Offer {
    std::uint8_t id = 0;  // 0 if there is none.
    std::uint8_t first = 0;
    std::uint8_t serial = 0;
    std::uint8_t history = 0;
  };
  struct Cells {
    std::uint8_t sealed_below = 0;
    Rounds filled = 0;
  };
  struct Journal {
    Table table;
    std::array<Cells, seats_per_journal> cells;
    Table report;  // These two are underway. The serial is 0 if there is no report.
    Offer offer;
  };
  struct Account {
    Table table;
    std::array<Cells, seats_per_journal> cells;
    Offer offer;
  };
  struct Book {
    std::array<Account, journal_count> accounts;
    std::uint8_t complete_below = 0;
  };
  struct State {
    std::array<Journal, journal_count> journals;
    Book book;
    Book backup;
    bool has_backup = false;
    std::uint8_t edits = 0;
    std::uint8_t history = 0;
  };
  using Visit = std::function<void(Step, const State&)>;

  SeatModel(Limits limits, Fault fault) : limits_(limits), fault_(fault) {}

  static State start();
  void for_each_next(const State& state, const Visit& visit) const;
  const char* violation(const State& state, bool is_dead_end) const;

 private:
  void serve(const State& state, int journal, int seat, const Visit& visit) const;
  void deliver(State state, int journal, int seat, const Visit& visit) const;
  // Returns the end of all its seats.
  std::uint8_t end_seats(Journal& journal, std::uint8_t earliest) const;
  void end_unwanted(State state, int journal, const Visit& visit) const;
  void adopt(State state, int journal, const Visit& visit) const;
  static void report(State state, int journal, const Visit& visit);
  void take_report(State state, int journal, const Visit& visit) const;
  void offer(State state, int journal, const Visit& visit) const;
  void complete(State state, const Visit& visit) const;
  void operate(const State& state, const Visit& visit) const;
  bool is_unheard(const State& state, int journal) const {
    return state.book.accounts[journal].table.history != state.history &&
           fault_ != Fault::restore_trusts_the_backup;
  }

  Limits limits_;
  Fault fault_;
};

}  // namespace grove::model
