#pragma once

#include "protocol/rows/kernels.h"
#include "protocol/rows/row_layout.h"

namespace grove {

// Codes one source's rows against those that went before, without loss. Each end has its own coder, and both
// must see the same blocks in the same order. The rounds that the rows belong to do not matter.
class RowCoder {
 public:
  explicit RowCoder(const RowLayout& layout, const RowKernels& kernels = row_kernels());

  // Writes the first rows: one at least, and at most one past max_bytes. Returns how many.
  std::size_t encode(ByteWriter& out, std::span<const Cell> rows, std::size_t max_bytes);
  // Reads all that one encode() wrote, and returns how many rows that was. Throws MalformedInput, and is then
  // of no further use.
  std::size_t decode(ByteView in, Padded<Cell>& rows);
  // Of one encode(). It bounds the memory that a few bytes can claim.
  std::size_t max_rows() const;

 private:
  ByteView encode_block(std::span<const Cell> rows);
  void decode_block(ByteReader& in, std::uint8_t head, Block block, Cell* cells);

  const RowKernels* kernels_;
  std::size_t columns_;
  std::size_t plain_row_bytes_;
  std::vector<ColumnModels> models_;
};

}  // namespace grove
