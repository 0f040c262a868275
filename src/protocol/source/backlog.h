#pragma once

#include <span>
#include <vector>

#include "base/fifo.h"
#include "model/moments/source_sensor.h"
#include "protocol/wire/readings.h"

namespace grove {

// The rounds that a source has taken and that have no verdict yet, packed as they will be sent.
class Backlog {
 public:
  explicit Backlog(std::span<const SourceSensor> sensors);

  // Requires a round after all that it holds. Throws std::invalid_argument for a row that does not fit.
  void push(Round round, std::span<const std::uint64_t> steps);
  void drop_before(Round round);

  // The first round at or after `round` that has a row, or no_round.
  Round next_row(Round round) const;
  // The longest run of `rounds` without a row.
  Round longest_gap_in(RoundRange rounds) const;
  // Fills in the longest frame from rounds.first, which has a row, within `rounds` and about max_bytes.
  // readings.rows is valid until the next change.
  void fill(Readings& readings, RoundRange rounds, std::size_t max_bytes) const;

  bool empty() const { return runs_.empty(); }
  // From the first row to the last. Requires !empty().
  RoundRange rounds() const { return {runs_.front().rounds.first, runs_.back().rounds.end}; }
  std::size_t row_count() const { return rows_.size() / row_bytes_; }
  std::size_t size_bytes() const {
    return rows_.size() + skips_.size() * sizeof(Cell) + runs_.size() * sizeof(Run);
  }

 private:
  struct Field {
    std::uint32_t count = 0;
    std::uint64_t steps = 0;
  };
  struct Run {
    RoundRange rounds;
    std::uint64_t first_row = 0;  // Counted from the first row ever pushed.
  };
  struct Cell {
    Round round = 0;
    std::uint32_t position = 0;
  };

  const Run* run_ending_after(Round round) const;

  std::vector<Field> fields_;
  std::size_t sensor_count_;
  std::size_t row_bytes_ = 0;
  Fifo<std::uint8_t> rows_;
  Fifo<Run> runs_;
  Fifo<Cell> skips_;
  std::uint64_t rows_pushed_ = 0;
};

}  // namespace grove
