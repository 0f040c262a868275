#pragma once

#include <span>

#include "base/fifo.h"
#include "model/moments/source_sensor.h"
#include "protocol/rows/row_layout.h"

namespace grove {

// The rounds that a source has taken and that have no verdict yet.
class Backlog {
 public:
  explicit Backlog(std::span<const SourceSensor> sensors);

  // Takes a round after all that it holds. Throws std::invalid_argument for a row that does not fit.
  void push(Round round, std::span<const std::uint64_t> steps);
  // Adds late readings to the newest row, at most once for each shift. Throws likewise.
  void push_wave(Round shift, std::span<const std::uint64_t> steps);
  void drop_before(Round round);

  // The first round at or after `round` that has a row, or no_round.
  Round next_row(Round round) const;
  // The longest run of `rounds` without a row.
  Round longest_gap_in(RoundRange rounds) const;
  // The rows from rounds.first, which has one, up to a gap or rounds.end. Valid until the next change.
  std::span<const Cell> rows(RoundRange rounds) const;
  const RowLayout& layout() const { return layout_; }
  // In increasing order of shift. Each has only rows that this one has too.
  std::span<const Backlog> waves() const { return waves_; }
  Round shift() const { return shift_; }

  bool empty() const { return runs_.empty(); }
  // From the first row to the last.
  RoundRange rounds() const {
    GROVE_ASSERT(!empty());
    return {runs_.front().rounds.first, runs_.back().rounds.end};
  }
  std::size_t row_count() const { return cells_.size() / layout_.columns(); }
  std::size_t size_bytes() const { return cells_.size() * sizeof(Cell) + runs_.size() * sizeof(Run); }

 private:
  Backlog(RowLayout layout, Round shift) : layout_(std::move(layout)), shift_(shift) {}

  struct Run {
    RoundRange rounds;
    std::uint64_t first_row = 0;  // Counted from the first row ever pushed.
  };

  const Run* run_ending_after(Round round) const;

  RowLayout layout_;
  Fifo<Cell> cells_;
  Fifo<Run> runs_;
  std::uint64_t rows_pushed_ = 0;
  std::vector<Backlog> waves_;
  Round shift_ = 0;
};

}  // namespace grove
