#pragma once

#include "store/block.h"
#include "store/columns.h"
#include "store/reuse.h"

namespace grove::store {

// Some of a query's series, and a table that has their columns.
struct Share {
  std::span<const Columns::Member> members;
  Cells& out;
  std::size_t width = 0;
  std::size_t first_column = 0;

  std::size_t place(std::size_t row, std::size_t column) const {
    return row * width + (column - first_column);
  }
};

// A thread that helps takes on so many series at a time.
inline constexpr std::size_t share_series = 512;

// Calls read(share, step) so that each series is added to `out` once. Where there are many, and `spare` is
// not null, some calls run on other threads, with tables and steps of their own. Throws what those calls
// throw.
using ReadShare = absl::FunctionRef<void(const Share&, Step)>;
void read_in_shares(const Columns& columns, Cells& out, SpareProcessors* spare, Step step, ReadShare read);

}  // namespace grove::store
