#include "protocol/seats/seat_book.h"

#include "base/assert.h"

namespace grove {

void SeatBook::place(SensorNumber sensor, SensorId id, JournalId journal) {
  GROVE_ASSERT(!seats_.contains(id));
  remove(sensor);
  Entry& seat = seats_[id] = {sensor, journal};
  if (const auto last = last_seats_.find(sensor); last != last_seats_.end()) seat.previous = last->second;
  last_seats_[sensor] = id;
  journals_[journal].seats.insert(id);
}

void SeatBook::remove(SensorNumber sensor) {
  const auto last = last_seats_.find(sensor);
  if (last != last_seats_.end()) seats_.at(last->second).is_wanted = false;
}

void SeatBook::restore(HistoryId history, Round present) {
  GROVE_ASSERT(history > history_);
  history_ = history;
  restored_at_ = present;
}

// A journal may have adopted any of its seats since the backup.
bool SeatBook::may_be_open(const Entry& seat) const {
  return seat.stage == Stage::waiting ? is_unheard(seat) : seat.stage != Stage::ended;
}

const SeatOffer& SeatBook::offer_to(JournalId journal, const FirstIncomplete& first_incomplete) {
  Journal& to = journals_[journal];
  std::optional<std::vector<SeatOffer::Item>> items;
  if (to.heard_in == history_) items = wanted_seats(to, first_incomplete);
  SeatOffer& offer = to.last_offer;
  if (items != offer.items || offer.revision.history != history_)
    offer = {offer.revision.next_in(history_), std::move(items)};
  return offer;
}

std::vector<SeatOffer::Item> SeatBook::wanted_seats(const Journal& journal,
                                                    const FirstIncomplete& first_incomplete) {
  std::vector<SeatOffer::Item> items;
  for (const SensorId id : journal.seats) {
    Entry& seat = seats_.at(id);
    if (!seat.is_wanted) continue;
    if (seat.stage == Stage::waiting) try_to_offer(seat, first_incomplete(id));
    items.push_back({seat.sensor, id, seat.offered_from});
  }
  return items;
}

// One record ends a seat and opens the next in the same journal. Another journal's must have ended first.
void SeatBook::try_to_offer(Entry& seat, Round first_incomplete) const {
  Round from = std::max(first_incomplete, restored_at_);
  for (const Entry* earlier = &seat; earlier->previous;) {
    earlier = &seats_.at(*earlier->previous);
    if (earlier->journal != seat.journal && may_be_open(*earlier)) return;
    from = std::max(from, earlier->end);
  }
  seat.stage = Stage::offered;
  seat.offered_from = seat.sealed_below = from;
}

bool SeatBook::take_answer(JournalId journal, const SeatTable& table) {
  Journal& from = journals_[journal];
  const auto is_placed = [&](const Seat& seat) { return from.seats.contains(seat.id); };
  if (table.revision != from.last_offer.revision || table.revision.history != history_) return false;
  if (!std::ranges::all_of(table.seats, is_placed)) return false;
  from.heard_in = history_;
  // What it does not name it never adopted, or has delivered and forgotten.
  std::set<SensorId> unnamed = from.seats;
  for (const Seat& named : table.seats) {
    unnamed.erase(named.id);
    Entry& seat = seats_.at(named.id);
    seat.stage = named.is_open() ? Stage::open : Stage::ended;
    seat.end = named.is_open() ? 0 : named.rounds.end;
    seat.sealed_below = std::max(seat.sealed_below, named.rounds.first);
  }
  for (const SensorId id : unnamed) {
    Entry& seat = seats_.at(id);
    seat.stage = seat.is_wanted ? Stage::waiting : Stage::ended;
    seat.offered_from = no_round;
    seat.sealed_below = seat.end;
  }
  return true;
}

bool SeatBook::is_adopted(SensorId id, JournalId journal) const {
  const auto seat = seats_.find(id);
  return seat != seats_.end() && seat->second.journal == journal && seat->second.stage >= Stage::open &&
         !is_unheard(seat->second);
}

void SeatBook::seal(SensorId id, Round below) {
  Entry& seat = seats_.at(id);
  GROVE_ASSERT(seat.stage >= Stage::open);
  seat.sealed_below = std::max(seat.sealed_below, below);
}

Round SeatBook::awaited_from(SensorId id) const {
  const Entry& seat = seats_.at(id);
  return may_be_open(seat) || seat.sealed_below < seat.end ? seat.sealed_below : no_round;
}

}  // namespace grove
