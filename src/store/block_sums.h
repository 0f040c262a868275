#pragma once

#include "store/block.h"
#include "store/pieces.h"
#include "store/reuse.h"
#include "store/sum_cache.h"

namespace grove::store {

// Adds up what blocks have of one query's columns. For one thread. Keeps the references.
class BlockSums {
 public:
  // Fewer series take hardly longer to read than to look up.
  static constexpr std::size_t min_cached_series = 256;

  BlockSums(const Columns& columns, const Reuse& reuse, Step step);

  // Adds the pieces to their rows of `out`. Throws DamagedBlock, and what `step` throws.
  void add(const Block& block, Pieces pieces, Cells& out);

 private:
  using Sheet = SumCache::Sheet;

  void read(const Block& block, Pieces pieces, Cells& out);

  // Adds the piece if one of the sheets has it.
  bool add_cached(const Block& block, const Piece& piece, Cells& out) const;
  void add_row(const Sheet& sheet, std::size_t row, Cells& out, std::size_t out_row) const;
  // With these pieces in its first rows. Null if it is not worth keeping, or there is no room.
  std::shared_ptr<const Sheet> read_sheet(const Block& block, Pieces pieces);

  const Columns& columns_;
  Reuse reuse_;
  Step step_;
  SumCache::Sheets sheets_;
};

}  // namespace grove::store
