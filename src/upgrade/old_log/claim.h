#pragma once

#include <vector>

#include "base/history_id.h"
#include "model/moments/round_set.h"
#include "model/moments/sensor_set.h"

namespace grove::old {

// Proof that every binding lease of these sensors up to this one is over: the gateway has given it up or lost
// it, or has been told that nobody held them.
struct FormerLease {
  HistoryId history = 0;
  std::uint64_t incarnation = 0;
  SensorSet sensors;

  bool operator==(const FormerLease&) const = default;
  GROVE_FIELDS(history, incarnation, sensors)
};

// What a gateway knows of one segment's leases, and a restored log may not.
struct Pedigree {
  static constexpr std::size_t max_leases = 64;

  std::vector<FormerLease> leases;  // Oldest first. A sensor is only in the last one that had it.
  bool has_successor = false;       // Another gateway has had the sensors since, and may have readings.

  HistoryId history() const { return leases.empty() ? 0 : leases.back().history; }
  std::uint64_t incarnation() const { return leases.empty() ? 0 : leases.back().incarnation; }

  bool operator==(const Pedigree&) const = default;
  GROVE_FIELDS(leases, has_successor)
};

// What a gateway says with each request. If it has no lease yet, the answer `forgotten` means that it should
// ask again.
struct Claim {
  enum class Aim : std::uint8_t {
    ask,    // It becomes a standby if another has the sensors, and is granted nothing.
    take,   // Or keep.
    go_on,  // It has acknowledged readings for this lease already: as an heir, or under one that is lost.
    tell,   // It has left these sensors, and only shows its pedigree.
    last = tell
  };

  Aim aim = Aim::take;
  HistoryId history = 0;  // The one that its spool has been compared with.
  bool is_sure = false;   // It is in charge, and has not been away.
  SensorId ids_end = 0;   // Past the highest that it may have readings of, in any segment.
  Pedigree pedigree;      // Empty once the lease is granted.

  bool operator==(const Claim&) const = default;
  GROVE_FIELDS(aim, history, is_sure, ids_end, pedigree)
};

// The note of the lease that last had these sensors, perhaps under earlier ids.
struct Legacy {
  SensorSet sensors;
  Bytes note;              // In a grant, empty if it is the inheritance.
  bool is_unused = false;  // There is no such lease, though the sensors have had earlier ids.

  GROVE_FIELDS(sensors, note, is_unused)
};

}  // namespace grove::old
