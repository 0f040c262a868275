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

}  // namespace grove::store
