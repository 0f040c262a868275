#pragma once

#include "store/column_codec.h"

namespace grove::store {

// encode_column() for one instruction set. All of them write the same bytes.
struct ColumnEncoder {
  const char* instruction_set;
  void (*encode)(std::span<const std::uint64_t> values, Bytes& out);
};

// Those that this processor can run, the fastest first.
std::vector<ColumnEncoder> supported_column_encoders();

}  // namespace grove::store
