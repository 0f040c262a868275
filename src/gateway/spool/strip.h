#pragma once

#include <bit>
#include <span>

#include "model/moments/bits.h"

namespace grove::gateway {

// Rows are stored in blocks of this many, so that any set of a block's rows is one word.
inline constexpr Round block_rows = 64;
using RowMask = std::uint64_t;

// Those of `rows` that are in the block that starts at `start`.
inline RowMask mask_of(RoundRange rows, Round start) {
  const auto below = [&](Round row) {
    return row <= start ? 0 : row - start >= block_rows ? ~RowMask{0} : (RowMask{1} << (row - start)) - 1;
  };
  return below(rows.end) & ~below(rows.first);
}

// Whose readings, and how they travel.
struct StripHead {
  std::uint32_t position = 0;  // Among the lease's sensors.
  Round shift = 0;             // Each reading is of the round this long before its row.
};

// One sensor's readings in some rows of one block. They are stored as their distances from the least of them,
// in the same form in memory and on disk.
struct Strip : StripHead {
  RowMask rows = 0;
  std::uint64_t least = 0;
  unsigned width = 0;
  std::size_t first_bit = 0;  // Within the block's bytes.

  // Calls visit(row within the block, steps) for those of its rows that are `wanted`, which is one run of
  // rows.
  template <class Visit>
  void for_each(ByteView block, RowMask wanted, Visit visit) const {
    wanted &= rows;
    BitReader fields(block, first_bit + std::size_t{width} * std::popcount(rows & ~wanted & (wanted - 1)));
    for (; wanted != 0; wanted &= wanted - 1) visit(std::countr_zero(wanted), least + fields.get(width));
  }
  // Forgets these, which are its first rows.
  void drop(RowMask first_rows) {
    first_bit += std::size_t{width} * std::popcount(rows & first_rows);
    rows &= ~first_rows;
  }
};

// Appends the steps, or no_reading, of the block's rows from `first_row` on. Returns the rows that have a
// reading. If none has, it appends nothing.
RowMask append_strip(Bytes& block, const StripHead& head, unsigned first_row,
                     std::span<const std::uint64_t> steps);
// Reads the strip at `offset`, and moves that past it. Throws MalformedInput.
Strip read_strip(ByteView block, std::size_t& offset);
// The same readings, in one strip for each head.
Bytes merged_strips(ByteView block);

}  // namespace grove::gateway
