#pragma once

#include <array>

#include "base/units.h"
#include "store/cells.h"
#include "store/column_codec.h"

// What the encoder and the decoder of a chunk agree on. All arithmetic wraps, so any cell comes back as it
// was, even one that no readings could give.
namespace grove::store::chunk {

using Word = std::uint64_t;
// A little longer, or one cell's fields would all fall in the same set of the cache.
using Column = std::array<Word, max_column_size + 8>;

// In stored order. A column of zeros is left out, as those from `odd_spread` on nearly always are.
enum Field : std::uint8_t {
  gap,
  count,
  sum,
  half_spread,
  below_mean,
  above_mean,
  min_sensor,
  max_sensor,
  odd_spread,
  sum_high,
  squares_high,
  squares_carry,
  field_count,
};
using FieldColumns = std::array<Column, field_count>;

// It is added to the number of cells if the columns, except for the gaps, begin with the newest cell. A
// column is decoded from its start, and most queries reach up to the present.
inline constexpr std::size_t newest_first = max_column_size;

struct Header {
  Word fields = 0;  // A bit for each that is stored.
  std::size_t band_count = 0;
  // What a reading usually adds. It is taken out of the columns, so that a change of count hardly shows.
  Word usual_sum = 0;
  Word usual_half_spread = 0;

  bool has(unsigned field) const { return (fields >> field & 1) != 0; }
};

// What a chunk begins with.
struct Head {
  // Throws MalformedInput.
  explicit Head(ByteReader& in) : size(in.number(newest_first + max_column_size)) {
    require_format(size > 0, "a chunk is empty");
    is_newest_first = size > newest_first;
    if (is_newest_first) size -= newest_first;
    header = {in.number((1U << field_count) - 1), in.number(max_bands), in.number(), in.number()};
  }

  std::size_t size;
  bool is_newest_first = false;
  Header header;
};

// A division takes as long as all the rest of a cell's work, so it is done by this reciprocal where it can
// be. That is 2^63 / count and at most 1 more, which is exact while sum * count is below 2^63.
constexpr Word reciprocal_of(Word count) { return (Word{1} << 63) / std::max<Word>(count, 1) + 1; }
inline Word divide_by_reciprocal(Word sum, Word reciprocal) {
  return static_cast<Word>(Uint128{2 * sum} * reciprocal >> 64);
}

// Divides by 1 for a count of 0.
inline Word divide(Word sum, Word count) {
  constexpr unsigned count_bits = 10;
  static constexpr auto reciprocals = [] {
    std::array<Word, 1 << count_bits> all{};
    for (Word i = 0; i < all.size(); ++i) all[i] = reciprocal_of(i);
    return all;
  }();
  if (count >> count_bits != 0 || sum >> (63 - count_bits) != 0) return sum / std::max<Word>(count, 1);
  return divide_by_reciprocal(sum, reciprocals[count]);
}

struct Mean {
  Mean(Word sum, Word count) : Mean(sum, count, divide(sum, count)) {}
  Mean(Word sum, Word count, Word quotient) : floor(quotient) {
    const Word rest = sum - floor * count;
    least_squares = floor * (sum + rest) + rest;
  }

  Word floor;
  Word least_squares;  // Of any readings with that sum. The true sum of squares is an even number more.
};

}  // namespace grove::store::chunk
