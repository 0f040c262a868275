#pragma once

#include <deque>
#include <filesystem>

#include "base/round_clock.h"
#include "model/campus/campus.h"
#include "upgrade/old_log/claim.h"
#include "upgrade/old_spool/deliveries.h"
#include "upgrade/old_spool/filled_cells.h"
#include "upgrade/old_spool/hold_timeline.h"
#include "upgrade/old_spool/rows.h"

// What a gateway's spool of formats 1 to 7 holds.
namespace grove::old {

// A reading, or the end of a hold, that waits for a lease.
struct Deferred {
  SensorId sensor = 0;
  Round round = 0;
  Micros unix_time = 0;
  Micros arrival = 0;
  std::uint64_t steps = 0;
  bool ends_hold = false;   // Then `steps` is the kind of end.
  bool was_stored = false;  // A lost lease had it, so it says nothing new of a held sensor's state.

  GROVE_FIELDS(sensor, round, unix_time, arrival, steps, ends_hold, was_stored)
};

// Cells in which an earlier source, having leapt ahead, may have put a reading.
struct TakenCells {
  SensorId first_sensor = 0;
  SensorId last_sensor = 0;
  RoundSet rounds;

  GROVE_FIELDS(first_sensor, last_sensor, rounds)
};

// What a lease has from the gateway's earlier ones.
struct Lineage {
  Pedigree pedigree;  // It ends with this lease, once that binds.
  // Only for an heir that has yet to bind. By position: the first round that its predecessor left open.
  std::vector<Round> open_from;
  Bytes holds;  // Of a lease that the collector has forgotten, until this one binds.
  std::vector<TakenCells> taken;
  bool ends_service = false;
  bool is_stranded = false;  // It takes the place of a lease that a restore has taken out of the log.
  bool was_sure = false;
  bool only_tells = false;

  GROVE_FIELDS(pedigree, open_from, holds, taken, ends_service, is_stranded, was_sure, only_tells)
};

struct LeaseTerms {
  SegmentId segment = 0;
  std::uint64_t token = 0;
  std::vector<SensorId> sensors;
  std::uint64_t sensors_digest = 0;
  bool token_was_granted = false;
  bool leaving = false;  // It takes no more readings, and says goodbye once all are answered.
  RoundClock clock;
  std::vector<Round> starts;       // By position: the first round that it may fill. Empty until it binds.
  std::uint64_t heir = 0;          // While it leaves: the token of the gateway's next lease, if any.
  std::uint64_t former_cells = 0;  // The key of an earlier lease's filled cells, if it goes on with those.
  Round leaves_at = 0;
  Lineage lineage;

  std::uint64_t cells_key() const { return former_cells != 0 ? former_cells : token; }
  bool binds() const { return !starts.empty(); }
  std::uint32_t position_of(SensorId sensor) const {
    return std::ranges::lower_bound(sensors, sensor) - sensors.begin();
  }
  RoundSet taken_rounds(SensorId sensor) const {
    const auto cells = std::ranges::lower_bound(lineage.taken, sensor, {}, &TakenCells::last_sensor);
    return cells != lineage.taken.end() && cells->first_sensor <= sensor ? cells->rounds : RoundSet();
  }
  SensorSet sensor_set() const {
    SensorSet set;
    for (const SensorId sensor : sensors) set.append(sensor);
    return set;
  }
  // Those of format 2.
  GROVE_FIELDS(segment, token, sensors, sensors_digest, token_was_granted, leaving, clock, starts, heir,
               former_cells, leaves_at)
};

struct LeaseProgress {
  Round passed_below = 0;  // These rows are fixed, and may be in the log.
  Round sealed_below = 0;  // These rounds take no more readings.
  Round answered_below = 0;
  std::uint64_t answered_supplements = 0;
  Round promised_below = 0;  // The seal that the collector may have heard.

  // Those of format 2.
  GROVE_FIELDS(passed_below, sealed_below, answered_below, answered_supplements)
};

struct SpooledLease {
  LeaseTerms terms;
  LeaseProgress progress;
  Rows rows;
  Rows lost_rows;                   // While it is stranded: the lost lease's, each in its own round.
  std::deque<Reading> supplements;  // The first has the number progress.answered_supplements.
  std::vector<Deferred> deferred;   // Acknowledged, for the next lease.
  FilledCells filled;
  std::map<SensorId, HoldTimeline> holds;
  std::optional<Deliveries> deliveries;
  // While it is stranded, and knows the cells that the lost lease had filled: how far that had come.
  std::optional<LeaseProgress> lost_progress;
};

struct Spool {
  std::map<SegmentId, SpooledLease> leases;
  std::map<SensorId, std::vector<Deferred>> parked;  // From brokers, for sensors that have no lease yet.
  std::map<std::string, std::vector<Bytes>> notes;   // By input.
  std::vector<std::uint64_t> receipts;               // Of MQTT deliveries, as format 1 knew them.
  std::optional<Micros> founding;                    // When the log began that it last heard from.
};

// Throws UserError if it is damaged, or does not suit the campus.
Spool read_spool(const std::filesystem::path& folder, const Campus& campus);

}  // namespace grove::old
