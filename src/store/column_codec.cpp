#include "store/column_codec.h"

#include "base/assert.h"
#include "store/column_encoder.h"
#include "store/column_format.h"

namespace grove::store {
namespace {

void read_exceptions(ByteReader& in, std::size_t size, std::span<std::uint64_t> residuals) {
  std::ranges::fill(residuals, 0);
  for (std::size_t left = in.number(size), place = 0; left > 0; --left, ++place) {
    place += in.number(size);
    require_format(place < size, "an exception is outside its column");
    const std::uint64_t residual = in.number();
    if (place < residuals.size()) residuals[place] = residual;
  }
}

void add_rice(ByteReader& in, std::size_t size, unsigned low_bits, std::span<std::uint64_t> residuals) {
  BitReader low(in.raw(whole_bytes(size * low_bits)));
  const ByteView high_bytes = in.blob();
  BitReader high(high_bytes);
  std::uint64_t ones = high.get(max_field_bits);
  std::size_t ones_start = 0;
  std::size_t code_start = 0;
  for (std::uint64_t& residual : residuals) {
    for (; ones == 0; ones = high.get(max_field_bits)) {
      ones_start += max_field_bits;
      require_format(ones_start < 8 * high_bytes.size(), "a column ends early");
    }
    const std::size_t one = ones_start + std::countr_zero(ones);
    ones &= ones - 1;
    residual += (one - code_start) << low_bits | low.get(low_bits);
    code_start = one + 1;
  }
}

}  // namespace

void encode_column(std::span<const std::uint64_t> values, Bytes& out) {
  GROVE_ASSERT(!values.empty() && values.size() <= max_column_size);
  static const ColumnEncoder fastest = supported_column_encoders().front();
  fastest.encode(values, out);
}

void decode_column(ByteReader& in, std::size_t size, std::span<std::uint64_t> first_values) {
  GROVE_ASSERT(!first_values.empty() && first_values.size() <= size);
  const auto first = static_cast<std::uint64_t>(unzigzag(in.number()));
  const std::size_t predictor = size == 1 ? 0 : in.number(predictors.size());
  if (predictor == 0) return std::fill(first_values.begin(), first_values.end(), first);

  first_values[0] = first;
  const std::span rest = first_values.subspan(1);
  const auto coding = in.number<unsigned>(max_low_bits + 1);
  read_exceptions(in, size - 1, rest);
  if (coding != 0) add_rice(in, size - 1, coding - 1, rest);
  Prediction prediction(first, predictors[predictor - 1]);
  for (std::uint64_t& value : rest) {
    const auto error = static_cast<std::uint64_t>(unzigzag(value));
    value = prediction.next() + error;
    prediction.learn(error);
  }
}

}  // namespace grove::store
