#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "clients/gateway/spool_disk.h"

struct roaring_bitmap_s;

namespace grove::gateway {

// Which of a lease's sensors have a reading in which rounds. It is a set of compressed bitmaps, each for a
// page of rounds. Only pages that were used since the checkpoint before last are in memory, so days of
// lateness cost disk and not memory.
class FilledCells {
 public:
  static constexpr Round rounds_per_page = 1024;

  // Keeps the reference.
  FilledCells(SpoolDisk& disk, std::uint64_t token) : disk_(disk), token_(token) {}

  // False if the cell was filled already.
  bool fill(Round round, std::uint32_t position);
  bool is_filled(Round round, std::uint32_t position);
  // Cells before this round may count as empty from now on.
  void forget_below(Round round);

  // Adds the changed pages, and drops the others from memory. The last checkpoint must be on disk.
  void add_to(Checkpoint& checkpoint);
  // Roughly what the pages that were opened since the last checkpoint took at first.
  std::size_t opened_bytes() const { return opened_bytes_; }

 private:
  struct FreeBitmap {
    void operator()(roaring_bitmap_s* bitmap) const;
  };
  struct Page {
    std::unique_ptr<roaring_bitmap_s, FreeBitmap> cells;
    bool changed = false;
  };

  Page& page_of(Round round);

  SpoolDisk& disk_;
  std::uint64_t token_;
  std::map<std::uint64_t, Page> pages_;
  std::uint64_t first_kept_ = 0;
  std::size_t opened_bytes_ = 0;
};

}  // namespace grove::gateway
