#include "store/column_codec.h"

#include <array>
#include <optional>
#include <tuple>
#include <utility>

#include "base/assert.h"
#include "model/moments/rice.h"

namespace grove::store {
namespace {

using Values = std::span<const std::uint64_t>;

// How much of an error goes into the level and the slope of a prediction, in 256ths.
struct Gains {
  std::uint64_t level;
  std::uint64_t slope;
};
// Noise wants an average, a random walk the last value, and sums over minutes a line. Part of the format.
constexpr std::array<Gains, 8> predictors{
    {{256, 0}, {0, 0}, {24, 0}, {64, 0}, {128, 0}, {64, 4}, {192, 48}, {256, 192}}};

// Holt's linear smoothing. It is linear in the errors, so a decoder's loop carries only two additions.
class Prediction {
 public:
  Prediction(std::uint64_t first, Gains gains) : first_(first), gains_(gains) {}

  std::uint64_t next() const { return first_ + (static_cast<std::int64_t>(level_) >> 8); }
  void learn(std::uint64_t error) {
    slope_ += error * gains_.slope;
    level_ += error * gains_.level + slope_;
  }
  std::uint64_t residual_of(std::uint64_t value) {
    const std::uint64_t error = value - next();
    learn(error);
    return zigzag(static_cast<std::int64_t>(error));
  }

 private:
  std::uint64_t first_;
  Gains gains_;
  std::uint64_t level_ = 128;  // So that next() rounds to the nearest.
  std::uint64_t slope_ = 0;
};

std::size_t best_predictor(Values values) {
  constexpr std::size_t sample_size = 192;
  const Values sample = values.subspan(1, std::min(sample_size, values.size() - 1));
  std::array<std::uint64_t, predictors.size()> costs{};
  for (std::size_t i = 0; i < predictors.size(); ++i) {
    Prediction prediction(values[0], predictors[i]);
    for (const std::uint64_t value : sample)
      costs[i] += std::bit_width(prediction.residual_of(value) * 2 + 1);
  }
  return std::ranges::min_element(costs) - costs.begin();
}

// Rice codes with so many low bits, and a list of the residuals that are too large. Or only that list.
struct Coding {
  static constexpr unsigned max_high_bits = 5;
  static constexpr unsigned max_low_bits = max_field_bits;

  std::optional<unsigned> low_bits;

  bool is_exception(std::uint64_t residual) const {
    return residual >> (low_bits ? *low_bits + max_high_bits : 0) != 0;
  }
};

Coding best_coding(Values residuals) {
  std::array<std::uint32_t, 65> counts{};  // By width.
  std::uint64_t all = 0;
  for (const std::uint64_t residual : residuals) {
    ++counts[std::bit_width(residual)];
    all |= residual;
  }
  const unsigned widest = std::bit_width(all);
  std::array<std::uint32_t, 67> listed{};  // The bits to list all residuals of this width or more.
  for (unsigned width = widest; width > 0; --width)
    listed[width] = listed[width + 1] + counts[width] * 8 * (1 + (width + 6) / 7);

  constexpr unsigned overhead_bits = 16;
  // A unary code's usual length in quarters of a bit, by the width of its number.
  constexpr std::array<unsigned, Coding::max_high_bits + 1> zeros{0, 4, 10, 21, 44, 90};
  Coding best;
  std::size_t least = listed[1];
  for (unsigned low = 0; low <= std::min(widest, Coding::max_low_bits); ++low) {
    std::size_t bits = overhead_bits + residuals.size() * (low + 1) + listed[low + zeros.size()];
    for (unsigned high = 1; high < zeros.size(); ++high) bits += counts[low + high] * zeros[high] / 4;
    if (bits < least) std::tie(least, best.low_bits) = std::pair(bits, low);
  }
  return best;
}

// Leaves 0 in their places.
void write_exceptions(std::span<std::uint64_t> residuals, Coding coding, ByteWriter out) {
  out.number(std::ranges::count_if(residuals, [&](std::uint64_t one) { return coding.is_exception(one); }));
  for (std::size_t i = 0, next = 0; i < residuals.size(); ++i) {
    if (!coding.is_exception(residuals[i])) continue;
    out.number(i - std::exchange(next, i + 1));
    out.number(std::exchange(residuals[i], 0));
  }
}

// The low bits and the unary high parts lie apart, so that no code waits for the length of the one before.
void write_rice(Values residuals, unsigned low_bits, Bytes& out) {
  const std::size_t low_start = out.size();
  out.resize(low_start + whole_bytes(residuals.size() * low_bits));
  BitWriter low(out.data() + low_start);
  std::size_t high_bits = 0;
  for (const std::uint64_t residual : residuals) {
    low.put(residual & ((std::uint64_t{1} << low_bits) - 1), low_bits);
    high_bits += (residual >> low_bits) + 1;
  }
  low.finish();

  ByteWriter(out).number(whole_bytes(high_bits));
  const std::size_t high_start = out.size();
  out.resize(high_start + whole_bytes(high_bits));
  BitWriter high(out.data() + high_start);
  for (const std::uint64_t residual : residuals)
    high.put(std::uint64_t{1} << (residual >> low_bits), (residual >> low_bits) + 1);
  high.finish();
}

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

void encode_column(Values values, Bytes& out) {
  GROVE_ASSERT(!values.empty() && values.size() <= max_column_size);
  ByteWriter writer(out);
  writer.number(zigzag(static_cast<std::int64_t>(values[0])));
  if (values.size() == 1) return;
  if (std::ranges::equal(values.first(values.size() - 1), values.subspan(1))) return writer.number(0);

  const std::size_t predictor = best_predictor(values);
  Prediction prediction(values[0], predictors[predictor]);
  std::array<std::uint64_t, max_column_size> room;
  const std::span residuals(room.data(), values.size() - 1);
  for (std::size_t i = 0; i < residuals.size(); ++i) residuals[i] = prediction.residual_of(values[i + 1]);

  const Coding coding = best_coding(residuals);
  writer.number(predictor + 1);
  writer.number(coding.low_bits ? *coding.low_bits + 1 : 0);
  write_exceptions(residuals, coding, writer);
  if (coding.low_bits) write_rice(residuals, *coding.low_bits, out);
}

void decode_column(ByteReader& in, std::size_t size, std::span<std::uint64_t> first_values) {
  GROVE_ASSERT(!first_values.empty() && first_values.size() <= size);
  const auto first = static_cast<std::uint64_t>(unzigzag(in.number()));
  const std::size_t predictor = size == 1 ? 0 : in.number(predictors.size());
  if (predictor == 0) return std::fill(first_values.begin(), first_values.end(), first);

  first_values[0] = first;
  const std::span rest = first_values.subspan(1);
  const auto coding = in.number<unsigned>(Coding::max_low_bits + 1);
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
