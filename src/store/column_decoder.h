#pragma once

#include "store/column_codec.h"

namespace grove::store {

// decode_column() for one instruction set.
struct ColumnDecoder {
  const char* instruction_set;
  bool (*decode)(ByteReader& in, const ColumnPart& part, std::span<std::uint64_t> out);
};

// Those that this processor can run, the fastest first.
std::vector<ColumnDecoder> supported_column_decoders();

}  // namespace grove::store
