#pragma once

#include <deque>

#include "results/view.h"
#include "store/block_cursor.h"

namespace grove {

// Reads single rounds of one series at a time, at a cost that goes by its readings and not by the rounds.
// It heeds no reader's limit. For one thread. Throws store::DamagedBlock and Cancelled.
class SparseReader {
 public:
  struct Cell {
    Round round = 0;
    SeriesId series = 0;
    std::uint64_t count = 0;
    Uint128 sum = 0;
  };

  // Keeps the reference. The store must have kept these rounds.
  SparseReader(const View& view, RoundRange rounds);

  // Replaces `out` with the cells of these series in some of those rounds, in order of round.
  void read(std::span<const SeriesId> series, RoundRange rounds, std::vector<Cell>& out);

 private:
  void add(SeriesId series, RoundRange rounds, std::vector<Cell>& out);

  const View& view_;
  std::deque<store::BlockCursor> cursors_;
  std::map<SeriesId, std::vector<std::pair<RoundRange, store::Sums>>> previewed_;
  store::Run chunk_;
};

// The start of `rounds`, as far as it has at most so many rounds with a reading.
RoundRange first_busy_rounds(const View& view, RoundRange rounds, std::size_t most);

// The same view without a reader's limit, which also reads the rounds that retention has left by chance.
View whole_view(const View& view);

}  // namespace grove
