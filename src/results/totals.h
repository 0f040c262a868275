#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "base/units.h"
#include "model/moments/extremes.h"

namespace grove {

// Exact moments of any number of readings, in steps above their metric's minimum.
struct Sums {
  Uint128 sum = 0;
  Uint128 sum_squares = 0;
  std::uint64_t sum_squares_carry = 0;  // Multiples of 2^128. Always 0 for one series in one round.
  std::uint64_t count = 0;

  void add_sums(Uint128 more_sum, Uint128 more_squares) {
    sum += more_sum;
    sum_squares_carry += __builtin_add_overflow(sum_squares, more_squares, &sum_squares) ? 1 : 0;
  }
  Sums& operator+=(const Sums& other) {
    add_sums(other.sum, other.sum_squares);
    sum_squares_carry += other.sum_squares_carry;
    count += other.count;
    return *this;
  }
  // `part` is of readings that are among these.
  Sums& operator-=(const Sums& part) {
    sum -= part.sum;
    sum_squares_carry -= __builtin_sub_overflow(sum_squares, part.sum_squares, &sum_squares) ? 1 : 0;
    sum_squares_carry -= part.sum_squares_carry;
    count -= part.count;
    return *this;
  }
  bool operator==(const Sums&) const = default;
};

// Those with the extremes, which are empty for a metric without them. Subtraction leaves them as they are.
struct Totals : Sums {
  Extremes extremes;

  Totals& operator+=(const Totals& other) {
    Sums::operator+=(other);
    if (!other.extremes.empty()) extremes.merge(other.extremes);
    return *this;
  }
  bool operator==(const Totals&) const = default;
};

template <std::ranges::range Row>
bool has_reading(const Row& row) {
  return std::ranges::any_of(row, [](const Sums& cell) { return cell.count != 0; });
}

// Series are only ever appended, so those that one side lacks are left out.
inline void add_by_series(std::span<Totals> totals, std::span<const Totals> more) {
  for (std::size_t i = 0; i < std::min(totals.size(), more.size()); ++i) totals[i] += more[i];
}

inline void subtract_by_series(std::span<Totals> totals, std::span<const Totals> part) {
  for (std::size_t i = 0; i < std::min(totals.size(), part.size()); ++i) totals[i] -= part[i];
}

// The totals of every series in consecutive rounds. Extremes lie apart, so a campus without them reads no
// slower.
struct RoundTable {
  RoundRange rounds;
  std::size_t series_count = 0;
  std::vector<Sums> cells;
  std::vector<Extremes> extremes;  // For each cell, or for none.

  void reset(RoundRange new_rounds, std::size_t new_series_count) {
    rounds = new_rounds;
    series_count = new_series_count;
    cells.assign(rounds.size() * series_count, {});
    extremes.clear();
  }
  // Makes it the one row of a window.
  void assign(std::span<const Totals> totals, bool with_extremes) {
    cells.assign(totals.begin(), totals.end());
    extremes.resize(with_extremes ? totals.size() : 0);
    for (std::size_t i = 0; i < extremes.size(); ++i) extremes[i] = totals[i].extremes;
  }
  void add_rows_to(std::span<Totals> totals) const {
    for (std::size_t start = 0; start < cells.size(); start += series_count) {
      for (std::size_t i = 0; i < series_count; ++i)
        totals[i] += {cells[start + i], extremes.empty() ? Extremes{} : extremes[start + i]};
    }
  }
  // By SeriesId.
  std::span<const Sums> row(Round round) const {
    return std::span(cells).subspan(start_of(round), series_count);
  }
  std::span<const Extremes> extremes_row(Round round) const {
    if (extremes.empty()) return {};
    return std::span(extremes).subspan(start_of(round), series_count);
  }
  std::size_t start_of(Round round) const { return (round - rounds.first) * series_count; }
};

}  // namespace grove
