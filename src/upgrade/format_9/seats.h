#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "model/moments/round_set.h"
#include "model/moments/sensor_set.h"
#include "upgrade/format_9/host_entry.h"

namespace grove::format_9 {

using journal::JournalId;

// One journal's right to a sensor's cells in some rounds. A sensor's seats never overlap, whatever their ids.
struct Seat {
  RoundRange rounds;  // They end at no_round while it is open.
  RoundSet taken;     // An earlier source that had leapt ahead may have filled these.
  RoundSet ahead;     // It has early readings in these rounds past its end. The next seat has them as taken.

  bool is_open() const { return rounds.end == no_round; }
  RoundSet cells() const {
    RoundSet own = difference(RoundSet(rounds), taken);
    own.add_all(ahead);
    return own;
  }

  bool operator==(const Seat&) const = default;
  GROVE_FIELDS(rounds, taken, ahead)
};

// The seats of some sensors of one segment. Neighbours that are alike take no more room than one.
class Seats {
 public:
  // In increasing order of id.
  void append(SensorId sensor, const Seat& seat);

  // Null if the sensor has none here.
  const Seat* find(SensorId sensor) const;
  // Calls visit(SensorId, const Seat&), in order.
  template <class Visit>
  void for_each(Visit visit) const {
    for (const Run& run : runs_) {
      for (SensorId sensor = run.first; sensor < run.end; ++sensor) visit(sensor, run.seat);
    }
  }
  SensorSet sensors() const;
  bool empty() const { return runs_.empty(); }

  bool operator==(const Seats&) const = default;
  friend void encode(ByteWriter& out, const Seats& seats);
  friend void decode(ByteReader& in, Seats& seats);

 private:
  struct Run {
    SensorId first = 0;
    SensorId end = 0;
    Seat seat;

    bool operator==(const Run&) const = default;
    GROVE_FIELDS(first, end, seat)
  };

  std::vector<Run> runs_;
};

// All the seats that a journal may have open in a segment, each with its earliest start.
struct SeatOffer {
  Revision order;  // Among all of the collector's offers.
  Seats seats;

  GROVE_FIELDS(order, seats)
};

// The offers up to this one stand for leases of earlier releases, each after its first sensor.
inline constexpr Revision last_converted_offer{0, 1 << 22};

// An offer as its journal has adopted it. Only the journal decides this, so no restore can undo it.
struct SeatedLease {
  std::uint64_t token = 0;
  Revision order;
  std::uint64_t sensors_digest = 0;
  Seats seats;
  Round rows_end = no_round;  // Its cells from here on travel as supplements.

  bool is_converted() const { return order <= last_converted_offer; }
  bool has_ended() const {
    bool has = rows_end != no_round;
    seats.for_each([&](SensorId, const Seat& seat) { has &= !seat.is_open(); });
    return has;
  }

  GROVE_FIELDS(token, order, sensors_digest, seats, rows_end)
};

// By the token of another journal's lease: the sensors whose seats that had ended before a new lease's began.
using Handovers = std::map<std::uint64_t, SensorSet>;

// A copy that has been put aside shows this in place of a roster.
inline constexpr Revision former_copys_roster{~HistoryId{0}, 0};

// What a gateway shows to deliver under a seated lease.
struct Pass {
  HistoryId history = 0;  // That of the log with which it has compared its journal.
  Revision roster;

  bool is_of_former_copy() const { return roster == former_copys_roster; }

  GROVE_FIELDS(history, roster)
};

}  // namespace grove::format_9
