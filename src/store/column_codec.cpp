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

constexpr std::size_t word_bits = 64;
// The place in bits after each unary code, behind a 0 for the start of the first.
using CodeEnds = std::array<std::uint32_t, 1 + max_column_size + word_bits>;

// Finds at least so many.
void find_code_ends(ByteView bytes, std::size_t count, CodeEnds& ends) {
  ends[0] = 0;
  std::uint32_t* next = &ends[1];
  for (std::size_t start = 0; next < &ends[1 + count]; start += sizeof(std::uint64_t)) {
    require_format(start < bytes.size(), "a column ends early");
    std::uint64_t ones = 0;
    if (bytes.size() - start >= sizeof ones) [[likely]] {
      std::memcpy(&ones, &bytes[start], sizeof ones);
    } else {
      ones = BitReader(bytes.subspan(start)).get(max_field_bits);
    }
    for (const auto first = static_cast<std::uint32_t>(8 * start + 1); ones != 0; ones &= ones - 1)
      *next++ = first + std::countr_zero(ones);
  }
}

void add_rice(ByteReader& in, std::size_t size, unsigned low_bits, std::span<std::uint64_t> residuals) {
  const std::size_t readable_bytes = in.remaining();
  const ByteView low = in.raw(whole_bytes(size * low_bits));
  CodeEnds ends;
  find_code_ends(in.blob(), residuals.size(), ends);
  const std::uint64_t unit = std::uint64_t{1} << low_bits;
  const auto high_part = [&](std::size_t i) { return (ends[i + 1] - ends[i] - 1) * unit; };

  // Whole words can be loaded unchecked, except near the end of the input.
  constexpr std::size_t word_bytes = sizeof(std::uint64_t);
  const std::size_t unchecked_bits = 8 * (std::max(readable_bytes, word_bytes) - word_bytes);
  const std::size_t unchecked = std::min(residuals.size(), unchecked_bits / std::max(low_bits, 1U));
  for (std::size_t i = 0, bit = 0; i < unchecked; ++i, bit += low_bits) {
    std::uint64_t word = 0;
    std::memcpy(&word, low.data() + bit / 8, sizeof word);
    residuals[i] += high_part(i) + (word >> bit % 8 & (unit - 1));
  }
  BitReader last(low, unchecked * low_bits);
  for (std::size_t i = unchecked; i < residuals.size(); ++i)
    residuals[i] += high_part(i) + last.get(low_bits);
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
