#pragma once

#include <functional>

#include "store/query.h"

namespace grove::store {

// Reads a range of any length in order of time, one table after another. It holds no snapshot between them.
class Scan {
 public:
  // The rounds of the window that holds a round.
  using WindowOf = std::function<RoundRange(Round)>;

  // Without `window_of`, a row is a round. The range cuts the first and the last window short.
  Scan(Columns columns, RoundRange rounds, WindowOf window_of = {})
      : columns_(std::move(columns)), rest_(rounds), window_of_(std::move(window_of)) {}

  // Replaces `out` with the next rows: at least one, and no more than have `max_cells`. False at the end.
  // It leaves out the rounds in which no series of the store has a reading, and such windows at a table's
  // start.
  //
  // Each table decodes a chunk of every series from its start, so many series need large tables.
  bool next(const Snapshot& snapshot, std::size_t max_cells, Table& out, Step step = uninterrupted);

  // What is still to be read. A call that throws leaves it as it was.
  RoundRange rest() const { return rest_; }

 private:
  std::vector<RoundRange> next_windows(const Snapshot& snapshot, std::size_t most) const;

  Columns columns_;
  RoundRange rest_;
  WindowOf window_of_;
};

}  // namespace grove::store
