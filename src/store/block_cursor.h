#pragma once

#include <utility>

#include "store/block.h"
#include "store/coded_chunks.h"

namespace grove::store {

class DecodedChunk;

// Finds chunks in a block. It keeps the pages on its path, so rising keys read each page once.
// For one thread. Throws DamagedBlock, and is of no use after that.
class BlockCursor {
 public:
  // Keeps the reference.
  explicit BlockCursor(const Block& block) : block_(block), path_(block.info().depth) {}

  // Goes to the chunk with the first cell at or after the key. False if there is none.
  bool seek(CellKey key);
  // Whether that chunk is of this series, and starts before the slots end.
  bool seek(SeriesId series, SlotRange slots) {
    return !slots.empty() && seek({series, slots.first}) && series_ == series && slots_.first < slots.end;
  }
  bool next();
  // The page that seek() would read. It reads only the index, and the next call must be a seek() or this.
  std::optional<PagePlace> page_of(CellKey key);
  // Whether it has waited for the disk since the last call.
  bool has_just_waited() { return std::exchange(has_waited_, false); }

  const Block& block() const { return block_; }
  // Of the chunk that was found.
  SeriesId series() const { return series_; }
  SlotRange slots() const { return slots_; }
  // Its bytes are valid until the cursor moves.
  CodedChunk coded() const {
    return {series_, slots_, ByteView(page_).first(parsed_bytes_).last(chunk_bytes_)};
  }
  // These replace `out`.
  void read(SlotRange wanted, Run& out) const;
  void read(SlotRange wanted, DecodedChunk& out) const;

  // Of the series' cells within these slots.
  std::optional<Slot> first_slot(SeriesId series, SlotRange slots);
  std::optional<Slot> last_slot(SeriesId series, SlotRange slots);

 private:
  struct IndexPage {
    std::optional<PagePlace> place;
    std::vector<IndexEntry> entries;
  };

  bool find_page(CellKey key);
  void load(PagePlace place, IndexPage& page) const;
  void parse_chunk();

  const Block& block_;
  std::vector<IndexPage> path_;  // From the root.
  std::optional<PagePlace> page_place_;
  Bytes page_;
  CellKey page_last_;
  std::optional<CellKey> sought_;  // No chunk before the present one reaches it. Unset if there is none.
  std::size_t parsed_bytes_ = 0;   // Of the page, up to the end of the present chunk.
  std::size_t chunk_bytes_ = 0;
  bool has_waited_ = false;
  SeriesId series_ = 0;
  SlotRange slots_;
};

}  // namespace grove::store
