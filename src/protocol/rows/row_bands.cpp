#include "protocol/rows/row_bands.h"

#include "model/moments/source_sensor.h"
#include "protocol/rows/row_layout.h"

namespace grove {
namespace {

// A pass for each edge has no branch, so the compiler vectorizes it. An absent cell is below them all.
void count_single_cells(std::span<const Cell> cells, BandEdges edges, std::span<std::uint32_t> counts) {
  std::uint32_t above = 0;
  for (std::size_t band = counts.size(); band-- > 0;) {
    const auto start = static_cast<Cell>(band == 0 ? 0 : edges[band - 1]);
    std::uint32_t from_here = 0;
    for (const Cell cell : cells) from_here += cell >= start ? 1 : 0;
    counts[band] += from_here - above;
    above = from_here;
  }
}

}  // namespace

void count_bands_in_row(const Cell* first, unsigned columns_each, std::size_t sensors, BandEdges edges,
                        std::span<std::uint32_t> counts) {
  if (columns_each == 1) return count_single_cells({first, sensors}, edges, counts);
  for (; sensors > 0; --sensors, first += columns_each) {
    const std::uint64_t value = join_cells({first, columns_each});
    if (value != no_reading) ++counts[band_of(edges, value)];
  }
}

}  // namespace grove
