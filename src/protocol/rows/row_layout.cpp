#include "protocol/rows/row_layout.h"

#include "base/assert.h"
#include "model/moments/source_sensor.h"
#include "protocol/rows/kernels.h"

namespace grove {
namespace {

// Returns whether each value is no_reading or within its steps.
[[gnu::always_inline]] inline bool split(std::span<const std::uint64_t> values, const std::uint64_t* steps,
                                         unsigned cells_each, Cell* row) {
  bool are_in_range = true;
  for (std::uint64_t value : values) {
    const Cell absent_bits = value == no_reading ? absent_cell : Cell{0};
    are_in_range &= value + 1 <= *steps++ + 1;  // Adding 1 turns no_reading into 0.
    for (unsigned left = cells_each; left > 0; --left, value >>= cell_bits)
      *row++ = static_cast<Cell>(static_cast<Cell>(value % (1U << cell_bits)) | absent_bits);
  }
  return are_in_range;
}

}  // namespace

void RowLayout::add_sensors(std::size_t count, std::uint64_t steps) {
  const unsigned bits = bits_to_hold(steps);
  if (stretches_.empty() || stretches_.back().cells_each != columns_for(steps))
    stretches_.push_back({0, columns_for(steps)});
  stretches_.back().sensors += count;
  for (; count > 0; --count) {
    sensor_steps_.push_back(steps);
    plain_bits_ += bits;
    for (unsigned done = 0; done < bits; done += cell_bits)
      column_bits_.push_back(static_cast<std::uint8_t>(std::min(bits - done, cell_bits)));
  }
}

bool RowLayout::to_cells(std::span<const std::uint64_t> values, Cell* row) const {
  GROVE_ASSERT(values.size() == sensor_steps_.size());
  const std::uint64_t* steps = sensor_steps_.data();
  bool are_in_range = true;
  for (const auto [sensors, cells_each] : stretches_) {
    const std::span some = values.first(sensors);
    // The compiler unrolls the splitting into a known number of cells.
    if (cells_each == 1 && sensors >= RowKernels::least_to_narrow) {
      are_in_range &= row_kernels().narrow(some, steps, row);
    } else {
      are_in_range &= cells_each == 2 ? split(some, steps, 2, row) : split(some, steps, cells_each, row);
    }
    values = values.subspan(sensors);
    steps += sensors;
    row += std::size_t{sensors} * cells_each;
  }
  return are_in_range;
}

}  // namespace grove
