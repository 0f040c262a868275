#include "store/column_codec.h"

#include "base/assert.h"
#include "store/column_decoder.h"
#include "store/column_encoder.h"

namespace grove::store {

void encode_column(std::span<const std::uint64_t> values, Bytes& out) {
  GROVE_ASSERT(!values.empty() && values.size() <= max_column_size);
  static const ColumnEncoder fastest = supported_column_encoders().front();
  fastest.encode(values, out);
}

bool decode_column(ByteReader& in, const ColumnPart& part, std::span<std::uint64_t> out) {
  GROVE_ASSERT(!out.empty() && part.skipped + out.size() <= part.size && part.size <= max_column_size);
  static const ColumnDecoder fastest = supported_column_decoders().front();
  return fastest.decode(in, part, out);
}

}  // namespace grove::store
