#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "clients/gateway/spool/spool_disk.h"

struct roaring_bitmap_s;

namespace grove::gateway {

// Which sensors have a reading in which rounds. It is a set of compressed bitmaps, each for a
// page of rounds. Only pages that were used since the checkpoint before last are in memory, so days of
// lateness cost disk and not memory.
class FilledCells {
 public:
  static constexpr Round rounds_per_page = 1024;

  // Keeps the reference.
  FilledCells(SpoolDisk& disk, std::uint64_t key) : disk_(&disk), key_(key) {}

  // False if the cell was filled already.
  bool fill(Round round, SensorId sensor);
  // False, with nothing changed, if one was.
  bool fill(RoundRange rounds, SensorId sensor);
  // The first round from this one on that the sensor has not filled.
  Round first_empty(Round round, SensorId sensor);
  bool is_filled(Round round, SensorId sensor);
  // A page as it is stored. Adding one throws MalformedInput if it is damaged.
  Bytes page(std::uint64_t number) { return stored_form(page_of(number * rounds_per_page)); }
  void add_page(std::uint64_t number, ByteView bytes);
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

  static Page parse(ByteView stored);
  static Bytes stored_form(const Page& page);
  Page& page_of(Round round);
  std::uint64_t count_filled(RoundRange within_a_page, SensorId sensor);

  SpoolDisk* disk_;
  std::uint64_t key_;
  std::map<std::uint64_t, Page> pages_;
  std::uint64_t first_kept_ = 0;
  std::size_t opened_bytes_ = 0;
};

}  // namespace grove::gateway
