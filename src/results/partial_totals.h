#pragma once

#include "model/campus/campus.h"
#include "model/moments/partial.h"
#include "results/chapter.h"
#include "results/totals.h"

namespace grove {

inline RoundRange rounds_of(const Skip& skip, const Partial& partial) {
  return {partial.rounds.first + skip.first, partial.rounds.first + skip.end};
}

// Adds what a partial holds of `rounds` to row_of(round)[series].
template <class RowOf>
void add_partial(const Partial& partial, RoundRange rounds, const Campus& campus, RowOf row_of) {
  const std::vector<CoverSeries>& series = partial.cover->series;
  const Round first = partial.rounds.first;
  for_each_record(partial, [&](std::size_t index, std::uint32_t offset, Uint128 sum, Uint128 sum_squares) {
    if (first + offset - rounds.first >= rounds.size()) return;  // Earlier rounds wrap around.
    Totals& cell = row_of(first + offset)[series[index].series];
    cell.count += series[index].count;
    cell.add_sums(sum, sum_squares);
  });
  for (const Skip& skip : partial.skips) {
    const RoundRange skipped = overlap(rounds_of(skip, partial), rounds);
    const SeriesId skipped_series = campus.sensors[skip.sensor].series;
    for (Round round = skipped.first; round < skipped.end; ++round) --row_of(round)[skipped_series].count;
  }
}

}  // namespace grove
