#include "protocol/rows/row_sums.h"

#include "model/moments/source_sensor.h"
#include "protocol/rows/kernels.h"
#include "protocol/rows/row_layout.h"

namespace grove {
namespace {

// A sum across a vector's lanes costs as much as adding this many readings one by one.
constexpr std::size_t least_for_vectors = 8;

template <class Word>
std::uint64_t add_in_vectors(SensorColumns columns, std::span<BasicRecord<Word>> records) {
  thread_local std::vector<CellSums> scratch;
  if (scratch.size() < records.size()) scratch.resize(records.size());
  const std::span sums = std::span(scratch).first(records.size());
  Cell largest = 0;
  for (std::size_t done = 0; done < columns.sensors; done += RowKernels::most_to_add) {
    const std::size_t width = std::min(columns.sensors - done, RowKernels::most_to_add);
    largest = std::max(largest, row_kernels().add_rows(columns.first + done, width, columns.row_cells, sums));
    for (std::size_t row = 0; row < records.size(); ++row) {
      records[row].count += sums[row].count;
      records[row].sum += sums[row].sum;
      records[row].sum_squares += sums[row].sum_squares;
    }
  }
  return static_cast<std::uint64_t>(largest);
}

// Skips cannot be foreseen, so it does not branch on them.
template <class Word>
[[gnu::always_inline]] inline std::uint64_t add_one_by_one(SensorColumns columns, unsigned cells_each,
                                                           std::span<BasicRecord<Word>> records) {
  std::uint64_t largest = 0;
  for (BasicRecord<Word>& total : records) {
    BasicRecord<Word> record = total;
    for (std::size_t sensor = 0; sensor < columns.sensors; ++sensor) {
      const std::uint64_t joined = join_cells({columns.first + sensor * cells_each, cells_each});
      const std::uint64_t is_there = joined != no_reading ? 1 : 0;
      const std::uint64_t value = joined & (0 - is_there);
      largest = std::max(largest, value);
      record.count += is_there;
      record.sum += value;
      record.sum_squares += Word{value} * value;
    }
    total = record;
    columns.first += columns.row_cells;
  }
  return largest;
}

}  // namespace

template <class Word>
std::uint64_t add_readings(SensorColumns columns, std::span<BasicRecord<Word>> records) {
  // The compiler unrolls the joining of a known number of cells.
  if (columns.cells_each == 2) return add_one_by_one(columns, 2, records);
  if (columns.cells_each > 2) return add_one_by_one(columns, columns.cells_each, records);
  return columns.sensors < least_for_vectors ? add_one_by_one(columns, 1, records)
                                             : add_in_vectors(columns, records);
}

template std::uint64_t add_readings(SensorColumns, std::span<BasicRecord<std::uint64_t>>);
template std::uint64_t add_readings(SensorColumns, std::span<Record>);

}  // namespace grove
