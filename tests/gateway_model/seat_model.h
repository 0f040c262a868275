#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "gateway_model/explorer.h"

namespace grove::model {

// One sensor's seats through edits, moves, backups and restores, as docs/dev/journal.md gives them. Each seat
// is in a series of its own. A journal never forgets, which RosterModel shows. Its sender offers any round to
// either gateway at any time, and an offer of seats may be late for ever.
class SeatModel {
 public:
  enum class Fault : std::uint8_t {
    none,
    taker_is_offered_at_once,
    seat_ends_at_the_present,
    seat_starts_in_complete_rounds,
    offered_seat_is_not_awaited,
    seal_passes_undelivered_reading,
    journal_takes_an_earlier_offer,
    restore_trusts_the_backup,
    restore_takes_an_earlier_report,
    restore_reopens_the_past,
    unadopted_seat_is_awaited_for_ever,
  };

  static constexpr int seat_count = 3;
  static constexpr int journal_count = 2;
  static constexpr std::uint8_t no_end = 9;
  using Rounds = std::uint8_t;  // A bit for each.

  struct Limits {
    std::array<std::uint8_t, seat_count> journal_of{};
    std::uint8_t edits = 0;
    std::uint8_t rounds = 0;
    std::uint8_t restores = 0;
  };

  struct JournalSeat {
    bool is_adopted = false;
    std::uint8_t first = 0;
    std::uint8_t end = no_end;
    std::uint8_t sealed_below = 0;
    Rounds acknowledged = 0;
  };
  enum class Stage : std::uint8_t { waiting, offered, adopted, ended };
  struct BookedSeat {
    Stage stage = Stage::waiting;
    std::uint8_t end = 0;
    std::uint8_t sealed_below = 0;
    Rounds logged = 0;
    std::uint8_t complete_below = 0;  // Of its series.
  };
  struct Offer {
    bool is_underway = false;
    std::uint8_t closes_below = 0;     // Seats.
    std::uint8_t opens_from = no_end;  // The round, for the seat after those.
  };
  struct Journal {
    Offer newest;
    Offer earlier;
    bool is_unheard = false;  // Since the last restore.
    bool was_asked = false;   // Likewise.
    bool has_newest = true;
  };
  using Book = std::array<BookedSeat, seat_count>;
  struct State {
    std::array<JournalSeat, seat_count> seats;
    std::array<Journal, journal_count> journals;
    Book book;
    Book backup;
    bool has_backup = false;
    std::uint8_t wanted = 0;  // The seat of the newest campus, which a restore is given.
    std::uint8_t present = 0;
    std::uint8_t restored_at = 0;
    bool awaits_others = false;  // Since the last restore, other sensors of these series hold them back.
    std::uint8_t restores = 0;
    std::array<std::uint8_t, seat_count> shown_complete_below{};  // In any history.
    std::array<Rounds, seat_count> shown{};
  };
  using Visit = std::function<void(Step, const State&)>;

  SeatModel(Limits limits, Fault fault) : limits_(limits), fault_(fault) {}

  static State start();
  void for_each_next(const State& state, const Visit& visit) const;
  const char* violation(const State& state, bool is_dead_end) const;

 private:
  void accept(const State& state, int seat, const Visit& visit) const;
  static void seal(State state, int seat, const Visit& visit);
  void deliver(State state, int seat, const Visit& visit) const;
  void complete(State& state, int seat) const;
  void offer(State state, int journal, const Visit& visit) const;
  void adopt(State state, int journal, bool is_newest, const Visit& visit) const;
  void report(State state, int journal, const Visit& visit) const;
  void operate(const State& state, const Visit& visit) const;
  bool is_unheard(const State& state, int seat) const;
  bool may_be_open(const State& state, int seat) const;

  Limits limits_;
  Fault fault_;
};

}  // namespace grove::model
