#pragma once

#include "model/moments/partial.h"
#include "results/chapter.h"
#include "results/totals.h"

namespace grove {

// Adds what a partial holds of `rounds` to row_of(round)[series].
template <class RowOf>
void add_partial(const Partial& partial, RoundRange rounds, RowOf row_of) {
  const RoundRange wanted = overlap(partial.rounds, rounds);
  if (wanted.empty()) return;
  const std::vector<CoverSeries>& series = partial.cover->series;
  const Round first = partial.rounds.first;
  for_each_record(partial, wanted, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    Totals& cell = row_of(first + offset)[series[index].series];
    cell.count += record.count;
    cell.add_sums(record.sum, record.sum_squares);
  });
}

}  // namespace grove
