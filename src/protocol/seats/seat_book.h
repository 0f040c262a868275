#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "protocol/rosters/host_entry.h"
#include "protocol/seats/seat_table.h"

namespace grove {

using journal::JournalId;

// The collector's record of seats. It offers them so that none overlap, and knows which rounds wait for each.
// Only a journal decides where its seats begin and end, so a restore forgets facts and undoes none.
// It is a pure function of the calls, each of which costs no more than one journal's seats.
class SeatBook {
 public:
  // The first round in which the seat's series is not complete.
  using FirstIncomplete = std::function<Round(SensorId)>;

  // An edit gives the sensor a seat, with an id that is new, in the place of any that it has.
  void place(SensorNumber sensor, SensorId id, JournalId journal);
  void remove(SensorNumber sensor);
  // The edits that the backup lacks must be placed before any answer is taken.
  void restore(HistoryId history, Round present);

  // For a journal that is in touch, since rounds wait for a seat from when it is offered.
  const SeatOffer& offer_to(JournalId journal, const FirstIncomplete& first_incomplete);
  // False unless it answers the last offer, and has only seats that were placed there.
  bool take_answer(JournalId journal, const SeatTable& table);

  // Whether the log may take that journal's readings and seals for this seat.
  bool is_adopted(SensorId id, JournalId journal) const;
  // The log has all of an adopted seat's readings before this round.
  void seal(SensorId id, Round below);
  // The first round that waits for the seat, or no_round.
  Round awaited_from(SensorId id) const;

 private:
  enum class Stage : std::uint8_t { waiting, offered, open, ended };

  struct Entry {
    SensorNumber sensor = 0;
    JournalId journal = 0;
    std::optional<SensorId> previous;
    bool is_wanted = true;
    Stage stage = Stage::waiting;
    Round offered_from = no_round;
    Round sealed_below = 0;
    Round end = 0;  // Once it has ended.
  };
  struct Journal {
    std::set<SensorId> seats;
    SeatOffer last_offer;
    HistoryId heard_in = 0;
  };

  bool is_unheard(const Entry& seat) const { return journals_.at(seat.journal).heard_in != history_; }
  bool may_be_open(const Entry& seat) const;
  std::vector<SeatOffer::Item> wanted_seats(const Journal& journal, const FirstIncomplete& first_incomplete);
  void try_to_offer(Entry& seat, Round first_incomplete) const;

  std::unordered_map<SensorId, Entry> seats_;
  std::unordered_map<SensorNumber, SensorId> last_seats_;
  std::map<JournalId, Journal> journals_;
  HistoryId history_ = 0;
  Round restored_at_ = 0;  // An earlier history may have shown the rounds before this as complete.
};

}  // namespace grove
