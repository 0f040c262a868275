#pragma once

#include <bit>
#include <span>
#include <tuple>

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

// Such a strip would take less room if it were merged with others of its sensors.
inline bool is_short(RowMask rows) { return std::popcount(rows) < int{block_rows / 2}; }

// Whose readings, and how they travel.
struct StripHead {
  std::uint32_t position = 0;  // Among the lease's sensors.
  Round shift = 0;             // Each reading is of the round this long before its row.
};

// One sensor's steps, or no_reading, for some neighbouring rows.
struct Column {
  std::uint32_t position = 0;
  const std::uint64_t* steps = nullptr;
};

// Some readings of one block. A strip runs down some rows of one sensor, or across some sensors of one row.
// The readings are stored as their distances from the least of them, in the same form in memory and on disk.
struct Strip : StripHead {
  RowMask rows = 0;
  std::uint64_t sensors = 1;  // Bit n stands for the sensor n places after `position`.
  std::uint64_t least = 0;
  unsigned width = 0;
  std::size_t first_bit = 0;  // Within the block's bytes.

  bool runs_across() const { return sensors != 1; }
  std::uint64_t positions_end() const { return std::uint64_t{position} + std::bit_width(sensors); }
  // How many readings it has in these, which are among its rows.
  std::size_t count_in(RowMask own_rows) const {
    return own_rows == 0 ? 0 : std::popcount(runs_across() ? sensors : own_rows);
  }
  // Calls visit(row within the block, position, steps) for its readings in the rows that are `wanted`, which
  // are one run of rows.
  template <class Visit>
  void for_each(ByteView block, RowMask wanted, Visit visit) const {
    wanted &= rows;
    if (wanted == 0) return;
    // These are copied so that the compiler need not load them again after each visit.
    const auto [first, base, bits] = std::tuple(position, least, width);
    if (runs_across()) {
      BitReader fields(block, first_bit);
      const unsigned row = std::countr_zero(wanted);
      for (std::uint64_t rest = sensors; rest != 0; rest &= rest - 1)
        visit(row, first + std::countr_zero(rest), base + fields.get(bits));
      return;
    }
    BitReader fields(block, first_bit + bits * count_in(rows & ~wanted & (wanted - 1)));
    unsigned row = std::countr_zero(wanted);
    const unsigned run_end = row + std::countr_one(wanted >> row);
    // Most strips have no gap, and so few bits that one load holds four readings.
    if (4 * bits <= max_field_bits) {
      const std::uint64_t mask = (std::uint64_t{1} << bits) - 1;
      for (; row + 4 <= run_end; row += 4) {
        const std::uint64_t four = fields.get(4 * bits);
        for (unsigned index = 0; index < 4; ++index)
          visit(row + index, first, base + ((four >> index * bits) & mask));
      }
    }
    for (wanted &= ~mask_of({0, row}, 0); wanted != 0; wanted &= wanted - 1)
      visit(std::countr_zero(wanted), first, base + fields.get(bits));
  }
  // Forgets these, which are the block's first rows. Returns how many readings it had there.
  std::size_t drop(RowMask first_rows) {
    const std::size_t count = count_in(rows & first_rows);
    first_bit += width * count;
    rows &= ~first_rows;
    return count;
  }
};

// Makes the strips of one block, for one shift.
class StripWriter {
 public:
  // What it has appended.
  struct Totals {
    RowMask rows = 0;
    std::size_t readings = 0;
    std::size_t strips = 0;
    std::size_t short_bytes = 0;  // Of the strips that are short.
  };

  // Appends to `out`, which must outlive it.
  StripWriter(Bytes& out, Round shift) : out_(out), shift_(shift) {}

  // Takes the steps, or no_reading, of the block's rows from `first_row` on.
  void add_down(std::uint32_t position, unsigned first_row, std::span<const std::uint64_t> steps);
  // Takes each column's steps at `index` for this row of the block. Sensors share a strip if they come in
  // increasing order and lie close together.
  void add_across(std::span<const Column> columns, std::size_t index, unsigned row);

  const Totals& totals() const { return totals_; }

 private:
  // `steps` has one for each reading of the strip.
  void append(std::uint32_t position, RowMask rows, std::uint64_t sensors,
              std::span<const std::uint64_t> steps, std::uint64_t least, std::uint64_t most);

  Bytes& out_;
  Round shift_;
  Totals totals_;
};

// Reads the strip at `offset`, and moves that past it. Throws MalformedInput.
Strip read_strip(ByteView block, std::size_t& offset);
// The same readings, in strips that run down, with one for each sensor and shift.
Bytes merged_strips(ByteView block);

}  // namespace grove::gateway
