#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/rosters/revision.h"

namespace grove {

// Stays with a sensor through all edits. A SensorId names one of its seats.
using SensorNumber = std::uint32_t;

// One journal's right to a sensor's cells in some rounds. A sensor's seats never overlap.
struct Seat {
  SensorNumber sensor = 0;
  SensorId id = 0;
  RoundRange rounds;  // They end at no_round while it is open.

  bool is_open() const { return rounds.end == no_round; }
  bool operator==(const Seat&) const = default;
  GROVE_FIELDS(sensor, id, rounds)
};

// From the collector: all the seats that a journal may have open. It may be lost, repeated or late.
struct SeatOffer {
  struct Item {
    SensorNumber sensor = 0;
    SensorId id = 0;
    Round from = no_round;  // At the earliest. With no_round it may keep the seat, but not open it.

    bool operator==(const Item&) const = default;
    GROVE_FIELDS(sensor, id, from)
  };

  Revision revision;
  std::optional<std::vector<Item>> items;  // Without them it only asks, and changes no seat.

  GROVE_FIELDS(revision, items)
};

// A journal's seats. It is a record in the journal, and once committed it is the answer to the offer.
struct SeatTable {
  // The first round that the seat has neither accepted nor sealed, or any later one.
  using EarliestEnd = std::function<Round(const Seat&)>;

  Revision revision;        // Of the last offer adopted.
  std::vector<Seat> seats;  // By sensor, and then by round.

  // The seat that a reading goes to, whenever it arrives. Null if this journal has none.
  const Seat* find(SensorNumber sensor, Round round) const;
  // Nothing unless the offer is later than the last.
  std::optional<SeatTable> after(const SeatOffer& offer, const EarliestEnd& earliest_end) const;

  GROVE_FIELDS(revision, seats)
};

}  // namespace grove
