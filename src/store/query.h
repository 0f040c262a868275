#pragma once

#include <numeric>

#include "store/snapshot.h"

// Any thread may call these. They throw RoundsDropped, DamagedBlock, and what `step` throws.
namespace grove::store {

// The series that a query reads, and the column to which each is added. Sums are in steps, so the series of a
// column must have the same definition of their metric.
class Columns {
 public:
  struct Member {
    SeriesId series;
    std::uint32_t column;
  };

  Columns(std::vector<Member> members, std::size_t count);
  static Columns each_of(std::span<const SeriesId> series);
  // Each of the series before this one.
  static Columns first(std::size_t series_end) {
    std::vector<SeriesId> series(series_end);
    std::iota(series.begin(), series.end(), 0);
    return each_of(series);
  }
  static Columns sum_of(std::span<const SeriesId> series);

  std::size_t count() const { return count_; }
  // In order of series.
  std::span<const Member> members() const { return members_; }

 private:
  std::vector<Member> members_;
  std::size_t count_;
};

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
                 Table& out, Step step = uninterrupted);

// Replaces `out` with a row for each window. Each is added up from the coarsest slots that fit in it.
void read_windows(const Snapshot& snapshot, const Columns& columns, std::span<const RoundRange> windows,
                  Table& out, Step step = uninterrupted);

// By column, the sum of the windows, such as the office hours in a month.
Cells read_total(const Snapshot& snapshot, const Columns& columns, std::span<const RoundRange> windows,
                 Step step = uninterrupted);

}  // namespace grove::store
