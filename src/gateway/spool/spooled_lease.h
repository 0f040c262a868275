#pragma once

#include <map>
#include <optional>
#include <vector>

#include "gateway/spool/arrivals.h"
#include "gateway/spool/cargo.h"
#include "gateway/spool/filled_cells.h"
#include "gateway/spool/sender_habits.h"
#include "model/readings/repeat_runs.h"
#include "protocol/seats/seats.h"

namespace grove::gateway {

struct LeaseTerms {
  SegmentId segment = 0;
  SeatedLease lease;
  bool is_closed = false;  // All its seats have ended, and it takes nothing more.
  // The history whose log has all of it. A later one may need it again.
  std::optional<HistoryId> delivered_in;
  bool is_given_up = false;  // Then none will get it.

  GROVE_FIELDS(segment, lease, is_closed, delivered_in, is_given_up)
};

// Only a log that has lost something takes `answered` and `promised_below` back. The others only grow.
struct LeaseProgress {
  Round passed_below = 0;  // These rounds' rows are fixed. Further readings for them are late.
  Round sealed_below = 0;  // These take no more readings.
  // The seal that the collector may hear with no condition. It passes neither sealed_below nor a reading in
  // an unanswered wave. A seal that rides with its rows may take the log further.
  Round promised_below = 0;
  Round repeated_below = 0;  // As in a Supplement.
  CargoMark answered;
  CargoMark reported;  // What precedes this has had its verdict, in any history.

  bool operator==(const LeaseProgress&) const = default;
  GROVE_FIELDS(passed_below, sealed_below, promised_below, repeated_below, answered, reported)
};

// Some seats, their open cells, and what they have yet to deliver. Only the Spool changes what is stored.
class SpooledLease {
 public:
  // All that is committed, and so all that the collector may be told.
  struct Durable {
    LeaseProgress progress;
    std::uint64_t additions_end = 0;
    Round rows_end = no_round;
    bool is_closed = false;

    bool operator==(const Durable&) const = default;
  };

  SpooledLease(const LeaseTerms& terms, Micros round_period);

  const LeaseTerms& terms() const { return terms_; }
  std::uint64_t token() const { return terms_.lease.token; }
  Round rows_end() const { return terms_.lease.rows_end; }
  // These two are by position.
  const std::vector<SensorId>& sensors() const { return sensors_; }
  const std::vector<Seat>& seats() const { return seats_; }
  // From the first start of a seat to the last end.
  RoundRange span() const { return span_; }

  const LeaseProgress& progress() const { return progress_; }
  const Durable& durable() const { return durable_; }
  // False from when a log is found to have lost something until that is committed.
  bool has_durable_answers() const {
    return progress_.answered.has_reached(durable_.progress.answered) &&
           progress_.promised_below >= durable_.progress.promised_below;
  }
  // It needs no cargo before this.
  CargoMark delivered_below() const {
    return {progress_.answered.row >= rows_end() || terms_.is_given_up ? no_round : progress_.answered.row,
            progress_.answered.addition};
  }
  // Whether its seal is committed.
  bool has_kept_up() const { return durable_.progress.sealed_below == progress_.sealed_below; }

  // The rounds that the sensor may still fill.
  RoundRange open_rounds(std::uint32_t position) const {
    return {std::max(seats_[position].rounds.first, progress_.sealed_below), seats_[position].rounds.end};
  }
  // From this round on every sensor may fill any round that it has not filled yet. It is no_round if some
  // seat has ended.
  Round all_open_from() const { return std::max(all_seated_from_, progress_.sealed_below); }
  bool has_filled_any(RoundRange rounds, std::uint32_t position) {
    return filled_.any_filled(rounds, position);
  }
  bool is_filled(Round round, std::uint32_t position) {
    return is_taken({round, round + 1}, position) || filled_.is_filled(round, position);
  }
  Round first_empty_round(Round from, std::uint32_t position) { return filled_.first_empty(from, position); }
  RoundSet filled_from(Round round, std::uint32_t position) { return filled_.filled_from(round, position); }
  Round filled_end(std::uint32_t position) const { return filled_.end_of(position); }
  // What its additions have said that each sensor repeats, by position. Sealed rounds may be missing.
  const std::map<std::uint32_t, RepeatRuns>& repeats() const { return repeats_; }
  const RepeatRuns& repeats_of(std::uint32_t position) const;
  // The end of the last of those, or any round from `enough` on that it reaches.
  Round repeats_end(Round enough = no_round);
  // The round after the last in which a value of its own has gone as a repeat.
  Round receipts_end() const { return receipts_end_; }
  // Frees the memory of sealed rounds before this one.
  void forget_cells_below(Round round) { filled_.forget_below(std::min(round, progress_.sealed_below)); }

  // The readings that travel in rows, by those rows, once they are placed.
  const RowStore& rows() const { return cargo_.rows; }
  std::span<const Addition> additions() const { return cargo_.additions.items(); }
  std::uint64_t additions_end() const { return additions_end_; }
  // Some of what it has yet to deliver is only in the journal.
  bool lacks_cargo() const { return lacks_cargo_; }
  bool has_cargo() const {
    return lacks_cargo_ || rows().reading_count() + arrived_count_ + additions().size() > 0;
  }
  // Those that await their verdicts.
  std::size_t reading_count() const { return rows().reading_count() + arrived_count_ + added_count_; }
  // Roughly, in memory.
  std::size_t size_bytes() const {
    // A scattered cell takes two bytes, and as many in a snapshot. Those of delivered readings do not count,
    // since waiting would not free them.
    const std::size_t cell_bytes = 2 * std::min(filled_.packed_bytes(), 2 * reading_count());
    return rows().size_bytes() + cell_bytes + (arrived_count_ + additions().size()) * 2 * sizeof(Addition);
  }
  // Of the readings in rows, or no_round.
  Round oldest_unanswered_round() const { return std::min(rows().next_row(0), rows().oldest_late_round()); }

  // The rest only chooses how readings travel, and is not stored.
  const WaveLadder& ladder() const { return ladder_; }
  // For a load whose rounds are not the clock's.
  void set_ladder(WaveLadder ladder) { ladder_ = ladder; }
  // The first round that has not ended.
  void note_ended(Round round) { ended_ = round; }
  // After a wrong clock its next row may be far ahead, and then no reading should wait for that.
  bool is_ahead() const {
    return ended_ && progress_.passed_below > *ended_ + 2 * ladder_.rounds_per_second();
  }
  const SenderHabits& habits() const { return habits_; }
  void set_thrifty(bool is_thrifty) { is_thrifty_ = is_thrifty; }
  bool is_thrifty() const { return is_thrifty_; }
  // How long the first addition has waited for its answer.
  Micros supplement_wait() const { return supplement_wait_; }
  void set_supplement_wait(Micros wait) { supplement_wait_ = wait; }

 private:
  friend class Spool;

  void set_terms(const LeaseTerms& terms);
  bool is_taken(RoundRange rounds, std::uint32_t position) const {
    return !seats_[position].taken.empty() && seats_[position].taken.overlaps(rounds);
  }
  void gather(std::uint32_t position, Round first, std::span<const std::uint64_t> steps);
  // Returns those that no row is to carry.
  std::vector<Addition> place(std::optional<Round> ended, Round old_rounds_end);
  // What an addition means for the open cells.
  void apply(const Addition& addition);
  void push(const Addition& addition);
  bool may_advance(const LeaseProgress& progress) const;
  void advance(const LeaseProgress& progress);
  void take_cargo(Cargo cargo);
  void tidy();
  Durable current() const { return {progress_, additions_end_, rows_end(), terms_.is_closed}; }
  void save(ByteWriter& out) const;
  void load(ByteReader& in);

  LeaseTerms terms_;
  LeaseProgress progress_;
  FilledCells filled_;
  std::map<std::uint32_t, RepeatRuns> repeats_;
  std::uint64_t additions_end_ = 0;
  Round receipts_end_ = 0;

  std::vector<SensorId> sensors_;
  std::vector<Seat> seats_;
  RoundRange span_;
  Round all_seated_from_ = no_round;
  Round repeats_end_ = no_round;  // At most.
  mutable std::optional<Round> old_rounds_end_;
  Cargo cargo_;
  bool lacks_cargo_ = false;
  std::size_t added_count_ = 0;         // Of the additions that get verdicts.
  std::size_t unlogged_additions_ = 0;  // The last ones.
  Arrivals arrivals_;
  std::size_t arrived_count_ = 0;

  WaveLadder ladder_;
  std::optional<Round> ended_;
  SenderHabits habits_;
  bool is_thrifty_ = false;
  Micros supplement_wait_ = 0;

  Durable durable_;
  bool changed_ = false;              // Since the last write began.
  std::size_t counted_readings_ = 0;  // These two are its part of the spool's totals.
  std::size_t counted_bytes_ = 0;
};

}  // namespace grove::gateway
