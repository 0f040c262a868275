#pragma once

#include <atomic>
#include <mutex>

#include "store/columns.h"

namespace grove::store {

// Sums that queries of many series have read from blocks. Such a query reads a page of each series wherever
// one of its windows begins or ends, and the next one mostly needs the same sums.
//
// A block never changes, so nothing here can be out of date. A sheet serves only a query of exactly its own
// series and columns, which would have got the same from the block. For any thread.
class SumCache {
 public:
  // What one block has of some columns, with a row for each range of slots.
  struct Sheet {
    std::uint64_t block;  // Its serial().
    Columns columns;
    std::vector<SlotRange> rows;  // In order, and apart.
    Cells cells;
    std::size_t bytes = 0;
    std::uint64_t made_at = 0;
    mutable std::atomic<std::uint64_t> used_at = 0;
  };
  using Sheets = std::vector<std::shared_ptr<const Sheet>>;

  // It must outlast its sheets.
  explicit SumCache(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // It rises with each use.
  std::uint64_t clock() { return ++clock_; }
  std::size_t max_sheet_bytes() const { return max_bytes_ * 3 / 8; }
  // Of all sheets, including those that are being filled or read.
  std::size_t bytes() const { return bytes_; }

  // Those of these columns. It first forgets those that were made before that time.
  Sheets find(const Columns& columns, std::uint64_t forget_before);
  // An empty sheet whose cells may take so many bytes. Null if sheets in use leave no room.
  std::shared_ptr<Sheet> make(std::uint64_t block, const Columns& columns, std::vector<SlotRange> rows,
                              std::size_t cell_bytes);
  void keep(std::shared_ptr<const Sheet> filled);

 private:
  void drop_one();

  const std::size_t max_bytes_;
  std::atomic<std::size_t> bytes_ = 0;
  std::atomic<std::uint64_t> clock_ = 0;
  std::mutex mutex_;
  Sheets sheets_;
};

}  // namespace grove::store
