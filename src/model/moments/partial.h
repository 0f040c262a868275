#pragma once

#include <vector>

#include "model/moments/cover.h"
#include "model/moments/skips.h"

namespace grove {

inline constexpr std::uint32_t max_partial_rounds = 1024;

struct Sums {
  Uint128 sum = 0;
  Uint128 sum_squares = 0;
};

// What the sensors of a cover said in a run of rounds: each either skipped or is in the sums.
// Counts are not stored. A series' count in a round is its count in the cover, less its skips.
struct Partial {
  RoundRange rounds;
  CoverRef cover;
  std::vector<Skip> skips;
  Bytes sums;  // For each series of the cover and then each round, in the fewest bits that always fit.

  std::uint32_t round_count() const { return static_cast<std::uint32_t>(rounds.size()); }
  std::size_t sums_size() const { return whole_bytes(cover->bits_per_round * round_count()); }
};

inline std::uint64_t reading_count(const Partial& partial) {
  std::uint64_t count = partial.cover->sensors.size() * partial.rounds.size();
  for (const Skip& skip : partial.skips) count -= skip.end - skip.first;
  return count;
}

// Calls visit(index into cover->series, round offset, sum, sum_squares), one series after another.
template <class Visit>
void for_each_record(const Partial& partial, Visit visit) {
  BitReader in(partial.sums);
  const std::uint32_t round_count = partial.round_count();
  for (std::size_t index = 0; index < partial.cover->series.size(); ++index) {
    const unsigned sum_bits = partial.cover->series[index].sum_bits();
    const unsigned square_bits = partial.cover->series[index].square_bits();
    for (std::uint32_t offset = 0; offset < round_count; ++offset) {
      const Uint128 sum = in.get_wide(sum_bits);
      visit(index, offset, sum, in.get_wide(square_bits));
    }
  }
}

// Fills partial.sums from sums_of(index into cover->series, round offset), in the same order.
template <class SumsOf>
void pack_records(Partial& partial, SumsOf sums_of) {
  partial.sums.resize(partial.sums_size());
  BitWriter out(partial.sums.data());
  const std::uint32_t round_count = partial.round_count();
  for (std::size_t index = 0; index < partial.cover->series.size(); ++index) {
    const unsigned sum_bits = partial.cover->series[index].sum_bits();
    const unsigned square_bits = partial.cover->series[index].square_bits();
    for (std::uint32_t offset = 0; offset < round_count; ++offset) {
      const Sums sums = sums_of(index, offset);
      out.put_wide(sums.sum, sum_bits);
      out.put_wide(sums.sum_squares, square_bits);
    }
  }
  out.finish();
}

// What the partial says of some of its rounds.
Partial slice(const Partial& partial, RoundRange rounds);

}  // namespace grove
