#include "store/partial_cells.h"

namespace grove::store {

void add_partial(Batch& batch, const Partial& partial) {
  auto extremes = partial.extremes.begin();
  const std::uint32_t* counts = partial.band_counts.data();
  std::vector<std::uint64_t> bands;
  for_each_record(partial, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    const CoverSeries& part = partial.cover->series[index];
    const Sums sums{.sum = record.sum, .sum_squares = record.sum_squares, .count = record.count};
    bands.assign(counts, counts + part.band_count);
    counts += part.band_count;
    batch.add(part.series, partial.rounds.first + offset,
              {sums, part.has_extremes ? *extremes++ : Extremes{}, bands});
  });
}

}  // namespace grove::store
