#include "protocol/rows/row_layout.h"

#include "base/assert.h"
#include "model/moments/source_sensor.h"
#include "protocol/rows/kernels.h"

namespace grove {

void RowLayout::add_sensors(std::size_t count, std::uint64_t steps) {
  const unsigned bits = bits_to_hold(steps);
  for (; count > 0; --count) {
    sensor_steps_.push_back(steps);
    plain_bits_ += bits;
    for (unsigned done = 0; done < bits; done += cell_bits)
      column_bits_.push_back(static_cast<std::uint8_t>(std::min(bits - done, cell_bits)));
  }
}

bool RowLayout::to_cells(std::span<const std::uint64_t> values, Cell* row) const {
  GROVE_ASSERT(values.size() == sensor_steps_.size());
  if (columns() == values.size() && values.size() >= RowKernels::least_to_narrow)
    return row_kernels().narrow(values, sensor_steps_.data(), row);

  for (std::size_t sensor = 0; sensor < values.size(); ++sensor) {
    std::uint64_t value = values[sensor];
    const bool is_absent = value == no_reading;
    if (value > sensor_steps_[sensor] && !is_absent) return false;
    for (unsigned left = columns_for(sensor_steps_[sensor]); left > 0; --left, value >>= cell_bits)
      *row++ = is_absent ? absent_cell : static_cast<Cell>(value % (1U << cell_bits));
  }
  return true;
}

}  // namespace grove
