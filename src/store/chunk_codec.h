#pragma once

#include "store/cells.h"
#include "store/column_codec.h"

// A chunk is a short run, coded column by column. It needs no other chunk to be decoded.
namespace grove::store {

// Takes the cells `first` to `end`, which are 1 to max_column_size. The first one's slot is not stored.
void encode_chunk(const Run& run, std::size_t first, std::size_t end, Bytes& out);

// Throws MalformedInput.
std::size_t cell_count_of_chunk(ByteView bytes);

// Replaces `out` with the cells in `wanted` of a chunk that spans `slots`. Throws MalformedInput.
void decode_chunk(ByteView bytes, SlotRange slots, SlotRange wanted, Run& out);

// Cuts a row of chunks anew that together have one cell in each slot. It gives the bytes that decode_chunk()
// and encode_chunk() would, but goes from columns to columns without making cells.
class ChunkSplice {
 public:
  // Whether the chunk has a cell in each of its slots. Throws MalformedInput.
  static bool is_gapless(ByteView bytes, SlotRange slots);

  // Gapless chunks for all of these slots must be added, before any slot is encoded, and that only once.
  void begin(SlotRange slots);
  // Throws MalformedInput.
  void add(ByteView bytes, SlotRange slots);
  // Takes 1 to max_column_size slots.
  void encode(SlotRange slots, Bytes& out);

  SlotRange slots() const { return slots_; }

 private:
  SlotRange slots_;
  // By field and then by band, from the newest cell on. One that no chunk has had is empty.
  std::vector<std::vector<std::uint64_t>> columns_;
};

}  // namespace grove::store
