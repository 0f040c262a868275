#pragma once

#include "model/moments/partial.h"
#include "results/chapter.h"
#include "results/totals.h"

namespace grove {

inline Sums sums_of(const Record& record) {
  return {.sum = record.sum, .sum_squares = record.sum_squares, .count = record.count};
}

// Adds the sums that a partial holds of `rounds` to row_of(round)[series], or takes them out if it is
// withdrawn. Sums wrap, so those of some entries may be negative until the earlier entries' are added.
template <class RowOf>
void add_sums(const Partial& partial, RoundRange rounds, RowOf row_of) {
  const RoundRange wanted = overlap(partial.rounds, rounds);
  if (wanted.empty()) return;
  const std::vector<CoverSeries>& series = partial.cover->series;
  const Round first = partial.rounds.first;
  if (partial.is_withdrawn) [[unlikely]] {
    return for_each_record(partial, wanted,
                           [&](std::size_t index, std::uint32_t offset, const Record& record) {
                             row_of(first + offset)[series[index].series] -= sums_of(record);
                           });
  }
  for_each_record(partial, wanted, [&](std::size_t index, std::uint32_t offset, const Record& record) {
    Sums& cell = row_of(first + offset)[series[index].series];
    cell.count += record.count;
    cell.add_sums(record.sum, record.sum_squares);
  });
}

// Merges its extremes into cell_of(round, series).
template <class CellOf>
void add_extremes(const Partial& partial, RoundRange rounds, CellOf cell_of) {
  const RoundRange wanted = overlap(partial.rounds, rounds);
  if (wanted.empty()) return;
  for_each_extremes(partial, wanted, [&](std::size_t index, std::uint32_t offset, const Extremes& more) {
    cell_of(partial.rounds.first + offset, partial.cover->series[index].series).merge(more);
  });
}

// Both, for rows of Totals.
template <class RowOf>
void add_partial(const Partial& partial, RoundRange rounds, RowOf row_of) {
  add_sums(partial, rounds, row_of);
  add_extremes(partial, rounds,
               [&](Round round, SeriesId series) -> Extremes& { return row_of(round)[series].extremes; });
}

}  // namespace grove
