#pragma once

#include <span>
#include <vector>

#include "model/moments/bits.h"
#include "protocol/rows/cells.h"

namespace grove {

// Where a source's readings lie in a row of cells: in the order of its sensors, and lowest bits first.
class RowLayout {
 public:
  static unsigned columns_for(std::uint64_t steps) {
    return (bits_to_hold(steps) + cell_bits - 1) / cell_bits;
  }

  void add_sensors(std::size_t count, std::uint64_t steps);

  // Takes one value in steps, or no_reading, for each sensor. Returns whether all are in range.
  bool to_cells(std::span<const std::uint64_t> values, Cell* row) const;

  std::span<const std::uint64_t> sensor_steps() const { return sensor_steps_; }
  std::span<const std::uint8_t> column_bits() const { return column_bits_; }
  std::size_t columns() const { return column_bits_.size(); }
  // Of a full row with each reading in the fewest bits that always fit.
  std::size_t plain_bytes() const { return whole_bytes(plain_bits_); }

 private:
  // Neighbouring sensors whose readings have as many cells.
  struct Stretch {
    std::uint32_t sensors = 0;
    unsigned cells_each = 0;
  };

  std::vector<Stretch> stretches_;
  std::vector<std::uint64_t> sensor_steps_;
  std::vector<std::uint8_t> column_bits_;
  std::size_t plain_bits_ = 0;
};

// The reading in these cells, or no_reading. Throws MalformedInput if only a part of it is there.
inline std::uint64_t join_cells(std::span<const Cell> cells) {
  const bool is_absent = cells.front() == absent_cell;
  std::uint64_t value = 0;
  for (std::size_t index = 0; index < cells.size(); ++index) {
    require_format((cells[index] == absent_cell) == is_absent, "only a part of a reading is there");
    value |= static_cast<std::uint64_t>(cells[index]) << (index * cell_bits);
  }
  return value;  // An absent cell has all bits set, as no_reading has.
}

}  // namespace grove
