#pragma once

#include "gateway/spool/spool.h"
#include "protocol/seats/reports.h"

namespace grove::gateway {

// What a converted lease and its predecessors had sent of their held sensors. The log may have any first part
// of that, and only the collector can say which: docs/dev/upgrade.md.
struct SentBeforeUpgrade {
  static constexpr std::uint64_t unsent = ~std::uint64_t{0};

  // Supplements are numbered through all the leases.
  struct Predecessor {
    std::uint64_t incarnation = 0;
    Round first_row = 0;
    std::uint64_t first_number = 0;
    SensorSet sensors;  // Those that all later leases have had too.

    GROVE_FIELDS(incarnation, first_row, first_number, sensors)
  };
  // One that was amended. It has two additions: a withdrawal, and its last value.
  struct Cell {
    std::optional<Round> row;  // The one that brought `first`, unless the lease still has that.
    std::uint64_t first = no_reading;
    std::map<std::uint64_t, std::uint64_t> changes;  // By number: its steps from that supplement on.

    GROVE_FIELDS(row, first, changes)
  };
  // Cells that were written once, all with one value. They have one addition.
  struct Run {
    std::uint64_t first_number = unsent;  // If they went as supplements.
    Round shift = 0;                      // If they went in waves.

    bool operator==(const Run&) const = default;
    GROVE_FIELDS(first_number, shift)
  };

  // It knows which cells of these sensors the leases of its history have filled, up to this incarnation.
  SensorSet known_sensors;
  HistoryId history = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t next_token = 0;  // Of the lease that its gateway was about to take.
  bool is_stranded = false;      // That was in the place of a lost one.
  Round rows_end = 0;            // It had sent none from here on.
  Round answered_row = 0;        // It no longer has the rows before this.
  // The cells and runs are all that it has sent from this row and this number on.
  CargoMark known_from;
  std::vector<Predecessor> predecessors;
  std::uint64_t first_number = 0;    // Of its own supplements.
  std::uint64_t first_addition = 0;  // Those of the cells come first.
  std::vector<Cell> cells;
  std::vector<Run> runs;

  GROVE_FIELDS(known_sensors, history, incarnation, next_token, is_stranded, rows_end, answered_row,
               known_from, predecessors, first_number, first_addition, cells, runs)

  // Empty unless the lease is converted.
  static SentBeforeUpgrade of(const SpooledLease& lease, const Spool& spool);
  InputNote note_for(std::uint64_t token) const;
};

// Compares that with what the converted log had. For any other lease it changes nothing.
class ConvertedLease {
 public:
  ConvertedLease(std::uint64_t token, SentBeforeUpgrade sent, std::vector<OldLease> logged)
      : token_(token), sent_(std::move(sent)), logged_(std::move(logged)) {}
  // `history` is the log's. This one also knows the leases that 0.8.0 has converted.
  ConvertedLease(const SpooledLease& lease, const Spool& spool, HistoryId history,
                 std::vector<OldLease> logged);

  // Before this round the log may have cells of the sensor that the lease knows nothing of.
  Round first_round(SensorId sensor) const;
  // From here on the log has the repeats that the lease knows of, once it has the converted additions.
  Round first_known_repeat(SensorId sensor) const;
  // No amendment may reach the log ahead of the rows before this.
  Round rows_end() const { return sent_.rows_end; }
  // What the log lacks of the addition with this number. Nothing if the log's cell is not known.
  std::optional<Addition> lacking(std::uint64_t number, Addition addition, SensorId sensor) const;

 private:
  const OldLease* logged_for(SensorId sensor) const;
  bool knows_cells_of(const OldLease& old, SensorId sensor) const;
  std::optional<std::uint64_t> first_lost_number(const OldLease& old, SensorId sensor) const;
  std::optional<std::uint64_t> logged_steps(const SentBeforeUpgrade::Cell& cell, SensorId sensor,
                                            Round round) const;
  Round first_lost_round(SentBeforeUpgrade::Run run, SensorId sensor, Round first) const;

  std::uint64_t token_;
  SentBeforeUpgrade sent_;
  std::vector<OldLease> logged_;
  Round old_rounds_end_ = 0;
  // These two differ only for a lease that 0.8.0 has converted.
  bool knows_all_cells_ = false;
  bool may_amend_ = true;
};

inline bool amends(const Addition& addition) {
  return addition.kind == Addition::Kind::replacement ||
         (addition.kind == Addition::Kind::repeat && Repeat{.steps = addition.steps}.is_amendment());
}

}  // namespace grove::gateway
