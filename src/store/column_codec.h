#pragma once

#include <span>

#include "base/bytes.h"

// Codes any 64-bit numbers without loss, and tightly if each is near those before it.
namespace grove::store {

inline constexpr std::size_t max_column_size = 1024;

// Takes 1 to max_column_size values. Their number is not stored.
void encode_column(std::span<const std::uint64_t> values, Bytes& out);

// The values of a column that a reader wants.
struct ColumnPart {
  std::size_t size = 0;      // Of the whole column.
  std::size_t skipped = 0;   // At its start. They take about half of the time that the others do.
  bool is_reversed = false;  // The reader wants the last of them first.
};

// Reads past a column, and fills `out`, which is not empty. Returns true only if its values are all equal.
// Throws MalformedInput.
bool decode_column(ByteReader& in, const ColumnPart& part, std::span<std::uint64_t> out);

}  // namespace grove::store
