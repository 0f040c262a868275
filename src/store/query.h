#pragma once

#include "store/columns.h"
#include "store/reuse.h"
#include "store/snapshot.h"

// Any thread may call these. They throw RoundsDropped, DamagedBlock, and what `step` throws.
namespace grove::store {

// A cell for each row and column. One without a reading has a count of 0.
struct Table {
  std::vector<RoundRange> rows;
  std::size_t column_count = 0;
  Cells cells;

  Cell at(std::size_t row, std::size_t column) const { return cells[row * column_count + column]; }
  std::span<const Sums> sums(std::size_t row) const {
    return std::span(cells.sums).subspan(row * column_count, column_count);
  }
};

class RoundsDropped : public UserError {
 public:
  RoundsDropped(Round asked, Round first_kept)
      : UserError("retention has dropped round " + std::to_string(asked) + "; the oldest round kept is " +
                  std::to_string(first_kept)) {}
};

// The ranges that these three take are in order and do not overlap. They may have any lengths and gaps.

// Replaces `out` with a row for each round. Scan cuts a long range into tables of a bounded size.
void read_rounds(const Snapshot& snapshot, const Columns& columns, std::span<const RoundRange> ranges,
                 Table& out, Step step = uninterrupted, const Reuse& reuse = {});

// Replaces `out` with a row for each window. Each is added up from the coarsest slots that fit in it.
void read_windows(const Snapshot& snapshot, const Columns& columns, std::span<const RoundRange> windows,
                  Table& out, Step step = uninterrupted, const Reuse& reuse = {});

// By column, the sum of the windows, such as the office hours in a month.
Cells read_total(const Snapshot& snapshot, const Columns& columns, std::span<const RoundRange> windows,
                 Step step = uninterrupted);

}  // namespace grove::store
