#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/fifo.h"
#include "base/round_clock.h"
#include "clients/gateway/spool/filled_cells.h"
#include "clients/gateway/spool/lease_holds.h"

namespace grove::gateway {

struct HeldReading {
  Round round = 0;
  std::uint32_t position = 0;  // Among the lease's sensors.
  std::uint64_t steps = 0;
  bool is_repeat = false;  // Of a held value that has counted before, so it gets no verdict.
};

// Who the gateway is to the collector, for one segment.
struct LeaseTerms {
  SegmentId segment = 0;
  std::uint64_t token = 0;
  std::vector<SensorId> sensors;
  std::uint64_t sensors_digest = 0;
  bool token_was_granted = false;
  bool leaving = false;  // It takes no more readings, and says goodbye once all are answered.
  RoundClock clock;
  std::vector<Round> starts;  // By position: the first round that it may fill. Empty until it binds.
  std::uint64_t heir = 0;  // While it leaves: the token of the gateway's next lease, if there is to be one.
  std::uint64_t former_cells = 0;  // The key of an earlier lease's filled cells, if it goes on with those.
  Round leaves_at = 0;             // While it leaves: held values count in the rounds before this.

  std::uint32_t position_of(SensorId sensor) const {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(sensors, sensor) - sensors.begin());
  }
  std::uint64_t cells_key() const { return former_cells != 0 ? former_cells : token; }
  bool binds() const { return !starts.empty(); }
  GROVE_FIELDS(segment, token, sensors, sensors_digest, token_was_granted, leaving, clock, starts, heir,
               former_cells, leaves_at)
};

// Each only grows, and sealed_below and answered_below never pass passed_below.
struct LeaseProgress {
  Round passed_below = 0;  // These rounds' rows are fixed. Further readings for them are supplements.
  Round sealed_below = 0;  // These take no more readings.
  Round answered_below = 0;
  std::uint64_t answered_supplements = 0;

  bool operator==(const LeaseProgress&) const = default;
  GROVE_FIELDS(passed_below, sealed_below, answered_below, answered_supplements)
};

// A lease with its unanswered readings. Only the Spool changes it.
class SpooledLease {
 public:
  // All that a crash cannot take back, and so all that the collector may be told.
  struct Durable {
    bool exists = false;
    bool leaving = false;
    LeaseProgress progress;
    std::uint64_t supplement_end = 0;

    bool operator==(const Durable&) const = default;
  };

  SpooledLease(SpoolDisk& disk, LeaseTerms terms)
      : terms_(std::move(terms)), filled_(disk, terms_.cells_key()) {}

  const LeaseTerms& terms() const { return terms_; }
  const LeaseProgress& progress() const { return progress_; }
  const Durable& durable() const { return durable_; }
  std::size_t reading_count() const { return rows_.size() + supplements_.size(); }
  bool is_filled(Round round, std::uint32_t position) {
    return filled_.is_filled(round, terms_.sensors[position]);
  }
  Bytes page_of_cells(std::uint64_t number) { return filled_.page(number); }
  void forget_cells_below(Round round) { filled_.forget_below(std::min(round, progress_.sealed_below)); }
  const LeaseHolds& holds() const { return holds_; }
  std::size_t waiting_reports() const { return holds_.waiting_reports(); }

  // The readings that travel in rows, from this round on and in order of rounds. Valid until a change.
  std::span<const HeldReading> rows_from(Round round);
  // The first has the number progress().answered_supplements.
  std::span<const HeldReading> supplements() const { return supplements_.items(); }

 private:
  friend class Spool;
  friend class SpooledHolds;

  bool fill(const HeldReading& reading) {
    return filled_.fill(reading.round, terms_.sensors[reading.position]);
  }
  void hold(const HeldReading& reading);
  void advance(const LeaseProgress& progress);
  Durable current() const;

  LeaseTerms terms_;
  LeaseProgress progress_;
  FilledCells filled_;
  LeaseHolds holds_;
  Fifo<HeldReading> rows_;
  std::size_t unsorted_rows_ = 0;  // At the end of rows_.
  Fifo<HeldReading> supplements_;
  Durable durable_;
  Durable being_written_;
  bool changed_ = false;  // Since the last write began.
  bool is_being_written_ = false;
};

}  // namespace grove::gateway
