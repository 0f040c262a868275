#pragma once

#include <vector>

#include "base/history_id.h"
#include "model/moments/former_hold.h"
#include "model/moments/round_set.h"
#include "model/moments/sensor_set.h"

namespace grove {

// Nothing is sealed by a clock that has leapt ahead until that has lasted, for this long at most.
inline constexpr Micros max_settling_time = 600 * second;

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

  void add(FormerLease lease);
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

struct SensorsFrom {
  SensorSet sensors;
  Round round = 0;

  GROVE_FIELDS(sensors, round)
};

// What a restored log has of a binding lease.
struct LoggedLease {
  std::uint64_t incarnation = 0;
  SensorSet sensors;  // Those whose repeats can still be amended.
  RoundSet rows;
  std::uint64_t supplements = 0;

  GROVE_FIELDS(incarnation, sensors, rows, supplements)
};

struct ClaimRemarks {
  // With a grant: another gateway claims these sensors, and does not just stand by.
  bool is_contested = false;
  // With `forgotten`: the log has had no restore and can have dropped no lease of these sensors, so one that
  // it lacks is of another log.
  bool knows_every_lease = false;
  std::vector<Legacy> legacies;  // With a grant, unless the source is resuming.
  // How far the leader's clock has lately leapt ahead, which a gateway that has just started cannot know.
  Micros unsettled_leap = 0;
  // With a grant, as in EarlierRounds. The first is for the relay.
  std::vector<FormerPlace> former_places;
  std::vector<SensorsFrom> new_ids_from;
  std::vector<SensorsFrom> removals;
  std::vector<FormerHold> former_holds;  // With a grant, in the order of their keys.
  Micros founded_unix = 0;               // As in the Ledger.
  SensorSet senders_sensors;  // Those of the segment that a binding source has which is no gateway.
  // With a grant. Provisional repeats before this round may be from 0.5.0, and unknown to the collector.
  Round unnamed_repeats_end = 0;
  // With a grant to a claim from another history: of that lease, or of `untouched_since` if it replaces a
  // lost one.
  Trailing<LoggedLease> logged;

  GROVE_FIELDS(is_contested, knows_every_lease, legacies, unsettled_leap, former_places, new_ids_from,
               removals, former_holds, founded_unix, senders_sensors, unnamed_repeats_end, logged)
};

// Part of every answer to a Claim.
struct ClaimAnswer {
  HistoryId history = 0;
  std::uint64_t last_incarnation = 0;  // Or the last before a lease of their former ids that still stands.
  bool awaits_roll_call = false;       // With `held`: nobody need have the sensors, but others go first.
  // With `held`, the incarnation of a lease that is in the way. With `forgotten`, of one that is left to it.
  std::uint64_t rival = 0;
  SensorSet blocked;  // Those of the segment that have moved, and that a gateway may still take under an
                      // earlier id.
  std::uint32_t campus_version = 0;
  bool is_heir = false;    // A lease is left to this token, and keeps its rounds open.
  Round readings_end = 0;  // The log had no reading from here on when this history began.
  // With a grant, the incarnation of the last lease of these sensors, or 0. Then all that the log has of them
  // is from the history that the gateway knew.
  std::uint64_t untouched_since = 0;
  bool is_awaited = false;         // A standby waits for this token's lease.
  Trailing<ClaimRemarks> remarks;  // Not for a gateway before version 5.

  ClaimRemarks remarked() const { return remarks.value_or(ClaimRemarks{}); }

  GROVE_FIELDS(history, last_incarnation, awaits_roll_call, rival, blocked, campus_version, is_heir,
               readings_end, untouched_since, is_awaited, remarks)
};

}  // namespace grove
