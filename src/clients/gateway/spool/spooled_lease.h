#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/fifo.h"
#include "base/round_clock.h"
#include "clients/gateway/spool/arrivals.h"
#include "clients/gateway/spool/delivery_history.h"
#include "clients/gateway/spool/filled_cells.h"
#include "clients/gateway/spool/lease_holds.h"
#include "clients/gateway/spool/sender_habits.h"
#include "model/moments/claim.h"
#include "model/moments/round_set.h"

namespace grove::gateway {

// What was acknowledged while a segment was between two leases. The next one takes these in order.
struct Deferred {
  SensorId sensor = 0;
  Round round = 0;
  Micros unix_time = 0;
  Micros arrival = 0;
  std::uint64_t steps = 0;
  bool ends_hold = false;   // Then it is no reading, and `steps` is the kind of end.
  bool was_stored = false;  // A lost lease had it, so it says nothing new of a held sensor's state.

  GROVE_FIELDS(sensor, round, unix_time, arrival, steps, ends_hold, was_stored)
};

// Cells in which an earlier source, having leapt ahead, may have put a reading. They count as filled.
struct TakenCells {
  SensorId first_sensor = 0;
  SensorId last_sensor = 0;
  RoundSet rounds;

  GROVE_FIELDS(first_sensor, last_sensor, rounds)
};

// What a lease has from the gateway's earlier ones. Since format 3.
struct Lineage {
  Pedigree pedigree;  // It ends with this lease, once that binds.
  // Only for an heir that has yet to bind. By position: the first round that its predecessor left open.
  std::vector<Round> open_from;
  // A HoldBequest of a lease that the collector has forgotten, until this one binds. Since format 5 that
  // lease's OpenRounds follow, if it was bound.
  Bytes holds;
  std::vector<TakenCells> taken;  // In order of sensors.
  bool ends_service = false;      // It leaves because the gateway gives up all its leases.
  // These last until it binds. It takes the place of a lease that a restore has taken out of the log:
  bool is_stranded = false;
  bool was_sure = false;    // As in a Claim, when the gateway learned of that.
  bool only_tells = false;  // It asks once, for a segment that the gateway has left, to show its pedigree.

  GROVE_FIELDS(pedigree, open_from, holds, taken, ends_service, is_stranded, was_sure, only_tells)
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
  Lineage lineage;
  // It leaves for a successor that the campus names, and has sent no goodbye. So it can still get an heir.
  bool may_return = false;

  std::uint32_t position_of(SensorId sensor) const {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(sensors, sensor) - sensors.begin());
  }
  SensorSet sensor_set() const {
    SensorSet set;
    for (const SensorId sensor : sensors) set.append(sensor);
    return set;
  }
  std::uint64_t cells_key() const { return former_cells != 0 ? former_cells : token; }
  bool binds() const { return !starts.empty(); }
  // The collector keeps the sensors and their open rounds for it.
  bool is_heir() const { return !lineage.open_from.empty(); }
  // It has yet to bind, and must do so even if it is only to leave.
  bool goes_on() const { return is_heir() || lineage.is_stranded; }
  // Whether what it accepts is for the lease that will bind next.
  bool defers() const { return is_heir() || (binds() && leaving && heir != 0); }
  bool takes_readings() const { return defers() || (binds() && !leaving); }
  // Those of format 2.
  GROVE_FIELDS(segment, token, sensors, sensors_digest, token_was_granted, leaving, clock, starts, heir,
               former_cells, leaves_at)
};

// Each only grows, and sealed_below and answered_below never pass passed_below.
struct LeaseProgress {
  Round passed_below = 0;  // These rounds' rows are fixed. Further readings for them are late.
  Round sealed_below = 0;  // These take no more readings.
  Round answered_below = 0;
  std::uint64_t answered_supplements = 0;
  // The seal that the collector may hear. It passes neither sealed_below nor a reading in an unanswered wave.
  Round promised_below = 0;

  bool operator==(const LeaseProgress&) const = default;
  // Those of format 2.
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
    std::uint64_t rewinds = 0;
    bool may_return = false;

    bool operator==(const Durable&) const = default;
  };

  SpooledLease(SpoolDisk& disk, LeaseTerms terms)
      : terms_(std::move(terms)), filled_(disk, terms_.cells_key()) {}

  const LeaseTerms& terms() const { return terms_; }
  const LeaseProgress& progress() const { return progress_; }
  const Durable& durable() const { return durable_; }
  std::uint64_t rewinds() const { return rewinds_; }
  std::size_t reading_count() const { return rows_.reading_count() + arrived_count_ + supplements_.size(); }
  // Those for rounds that have not ended.
  std::size_t early_reading_count() const;
  // Whether the disk has its seal.
  bool has_kept_up() const { return durable_.progress.sealed_below == progress_.sealed_below; }
  bool has_reading_in(RoundRange rounds, std::uint32_t position) {
    return rounds.first < rounds.end && filled_.any_filled(rounds, terms_.sensors[position]);
  }
  bool is_filled(Round round, std::uint32_t position) {
    return any_taken({round, round + 1}, position) || filled_.is_filled(round, terms_.sensors[position]);
  }
  bool any_taken(RoundRange rounds, std::uint32_t position) const {
    const SensorId sensor = terms_.sensors[position];
    const auto cells = std::ranges::lower_bound(terms_.lineage.taken, sensor, {}, &TakenCells::last_sensor);
    return cells != terms_.lineage.taken.end() && cells->first_sensor <= sensor &&
           cells->rounds.overlaps(rounds);
  }
  // The sensor goes on under a later id, so the collector has left this lease none of its rounds.
  bool is_superseded(std::uint32_t position) const { return any_taken({no_round - 1, no_round}, position); }
  Round first_empty_round(Round from, std::uint32_t position) {
    return filled_.first_empty(from, terms_.sensors[position]);
  }
  Bytes page_of_cells(std::uint64_t number) { return filled_.page(number); }
  std::optional<std::uint64_t> page_before(std::uint64_t number) const { return filled_.page_before(number); }
  void forget_cells_below(Round round) { filled_.forget_below(std::min(round, progress_.sealed_below)); }
  const LeaseHolds& holds() const { return holds_; }
  // For a collector as in Spool::rewind(), which may have `later_rows` too. Nothing if that cannot be told.
  std::optional<UndoneCells> undone_cells(const LeaseProgress& collector, RoundSet later_rows = {}) const;
  // For the next lease, once all readings are answered. It tells only of the open rounds.
  std::optional<DeliveryHistory> history_to_bequeath() const;
  // For a lease that is lost, as if all its readings had been answered.
  std::optional<DeliveryHistory> history_with_unanswered() const;
  std::size_t waiting_reports() const { return holds_.waiting_reports(); }

  // The first round that the sensor may still fill. Requires a lease that binds, or an heir.
  Round open_from(std::uint32_t position) const {
    return terms_.is_heir() ? terms_.lineage.open_from[position]
                            : std::max(terms_.starts[position], progress_.sealed_below);
  }
  const std::vector<Deferred>& deferred() const { return deferred_; }
  bool has_deferred(Round round, SensorId sensor) const { return deferred_cells_.contains({round, sensor}); }
  // All that counts against the spool's limit.
  std::size_t load() const {
    return reading_count() + waiting_reports() + deferred_.size() + lost_rows_.reading_count();
  }

  // Roughly, in memory.
  std::size_t size_bytes() const { return packed_bytes() + (load() - packed_count()) * unpacked_bytes; }

  // The readings that travel in rows, by those rows, once they are placed.
  const RowStore& rows() const { return rows_; }
  // The same and those that have yet to be placed, one by one. It is slow.
  std::vector<HeldReading> row_readings() const;
  // Of those, or no_round.
  Round oldest_unanswered_round() const {
    return std::min({rows_.next_row(0), rows_.oldest_late_round(), oldest_arrived_});
  }
  WaveLadder ladder() const { return WaveLadder(terms_.clock.period); }
  // The first round that has not ended.
  void note_ended(Round round) { ended_ = round; }
  // After an edit or a wrong clock its next row may be far ahead, and then no reading should wait for that.
  bool is_ahead() const {
    return ended_ && progress_.passed_below > *ended_ + 2 * ladder().rounds_per_second();
  }
  // New ids and other holders start after its last row, so late readings should not make that any later.
  void avoid_waves() { avoids_waves_ = true; }
  // A wave does not say whose readings it has, and the collector must know that for the rounds around an
  // edit.
  void avoid_waves_for_passed_rounds() { waves_from_ = progress_.passed_below; }
  const SenderHabits& habits() const { return habits_; }
  // For the late readings that are placed from now on.
  bool is_thrifty() const { return is_thrifty_; }
  void set_thrifty(bool is_thrifty) { is_thrifty_ = is_thrifty; }
  // The first has the number progress().answered_supplements.
  std::span<const HeldReading> supplements() const { return supplements_.items(); }
  // How long the first of them has waited for its verdict.
  Micros supplement_wait() const { return supplement_wait_; }
  void set_supplement_wait(Micros wait) { supplement_wait_ = wait; }

 private:
  friend class Spool;
  friend class SpooledHolds;

  static constexpr std::size_t unpacked_bytes = 64;

  std::size_t packed_count() const { return rows_.reading_count() + lost_rows_.reading_count(); }
  std::size_t packed_bytes() const { return rows_.size_bytes() + lost_rows_.size_bytes(); }
  bool fill(RoundRange rounds, std::uint32_t position) {
    return !any_taken(rounds, position) && filled_.fill(rounds, terms_.sensors[position]);
  }
  bool fill(const HeldReading& reading) {
    return !any_taken({reading.round, reading.round + 1}, reading.position) &&
           filled_.fill(reading.round, terms_.sensors[reading.position]);
  }
  void gather(std::uint32_t position, Round first, std::span<const std::uint64_t> steps, bool is_repeat);
  // Returns those that are to be supplements.
  std::vector<HeldReading> place(std::optional<Round> ended);
  // Takes the late readings that match out of their rows.
  std::vector<HeldReading> remove_late(const std::function<bool(Round row, Round round)>& matches);
  void advance(const LeaseProgress& progress);
  // Adds what held sensors have in the unanswered rows and supplements before these.
  void add_to(DeliveryHistory& history, Round rows_end, std::uint64_t supplements_end) const;
  Durable current() const;

  LeaseTerms terms_;
  LeaseProgress progress_;
  FilledCells filled_;
  LeaseHolds holds_;
  std::optional<DeliveryHistory> history_;
  Arrivals arrivals_;
  std::size_t arrived_count_ = 0;
  Round oldest_arrived_ = no_round;
  std::optional<Round> ended_;
  bool avoids_waves_ = false;
  Round waves_from_ = 0;
  SenderHabits habits_;
  bool is_thrifty_ = false;
  RowStore rows_;
  RowStore
      lost_rows_;  // Only while it is stranded: the lost lease's, each in its own round by `terms_.clock`.
  Fifo<HeldReading> supplements_;
  Micros supplement_wait_ = 0;
  std::vector<Deferred> deferred_;
  std::set<std::pair<Round, SensorId>> deferred_cells_;
  std::uint64_t rewinds_ = 0;
  Durable durable_;
  Durable being_written_;
  bool changed_ = false;  // Since the last write began.
  bool is_being_written_ = false;
};

}  // namespace grove::gateway
