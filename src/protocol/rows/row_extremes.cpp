#include "protocol/rows/row_extremes.h"

#include <algorithm>

#include "model/moments/source_sensor.h"
#include "protocol/rows/row_layout.h"

namespace grove {
namespace {

// An absent cell is the lowest as a signed number and the highest as an unsigned one, so the loop needs no
// branch, and the compiler vectorizes it.
Extremes extremes_of_single_cells(std::span<const Cell> cells, std::span<const SensorId> sensors) {
  auto lowest = static_cast<std::uint16_t>(absent_cell);
  Cell highest = absent_cell;
  for (const Cell cell : cells) {
    lowest = std::min(lowest, static_cast<std::uint16_t>(cell));
    highest = std::max(highest, cell);
  }
  if (highest == absent_cell) return {};
  const auto holder = [&](Cell cell) {
    return sensors[std::find(cells.begin(), cells.end(), cell) - cells.begin()];
  };
  return {lowest, static_cast<std::uint16_t>(highest), holder(static_cast<Cell>(lowest)), holder(highest)};
}

}  // namespace

Extremes extremes_in_row(const Cell* first, unsigned columns_each, std::span<const SensorId> sensors) {
  if (columns_each == 1) return extremes_of_single_cells({first, sensors.size()}, sensors);
  Extremes extremes;
  for (const SensorId sensor : sensors) {
    const std::uint64_t value = join_cells({first, columns_each});
    if (value != no_reading) extremes.merge(Extremes::of(value, sensor));
    first += columns_each;
  }
  return extremes;
}

}  // namespace grove
