// Highway includes this file once for each instruction set.
#include "store/column_encoder.h"

#include <optional>
#include <utility>

#include "base/vector_targets.h"
#include "store/column_format.h"

#ifndef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "store/column_encoder.cpp"
#endif
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace grove::store::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Word = std::uint64_t;
using Values = std::span<const Word>;
using ByPredictor = std::array<std::uint32_t, predictors.size()>;

// Each gain is 2^high - 2^low, so two shifts can replace a product, which takes ten cycles on some
// processors.
struct Shifts {
  ByPredictor high{};
  ByPredictor low{};
};

consteval Shifts shifts_of(Word Gains::* member) {
  Shifts shifts;
  for (std::size_t i = 0; i < predictors.size(); ++i) {
    const Word gain = predictors[i].*member;
    shifts.high[i] = std::bit_width(gain);
    shifts.low[i] = gain == 0 ? 0 : std::countr_zero(gain);
    if (gain != (1U << shifts.high[i]) - (1U << shifts.low[i]))
      throw "a gain is no difference of powers of 2";
  }
  return shifts;
}

// Runs each predictor in a lane of its own, and adds up the logarithms of its errors. The bits of a float are
// near enough to its logarithm, and are the same on every processor.
ByPredictor costs_of(std::span<const std::int32_t> sample) {
  static constexpr Shifts level_gain = shifts_of(&Gains::level);
  static constexpr Shifts slope_gain = shifts_of(&Gains::slope);
  const hn::CappedTag<std::uint32_t, predictors.size()> u32;
  const hn::RebindToSigned<decltype(u32)> i32;
  const hn::RebindToFloat<decltype(u32)> f32;
  ByPredictor costs;
  for (std::size_t lane = 0; lane < predictors.size(); lane += hn::Lanes(u32)) {
    const auto level_high = hn::LoadU(u32, &level_gain.high[lane]);
    const auto level_low = hn::LoadU(u32, &level_gain.low[lane]);
    const auto slope_high = hn::LoadU(u32, &slope_gain.high[lane]);
    const auto slope_low = hn::LoadU(u32, &slope_gain.low[lane]);
    auto level = hn::Set(u32, 128);
    auto slope = hn::Zero(u32);
    auto cost = hn::Zero(u32);
    for (const std::int32_t value : sample) {
      const auto signed_error = hn::Set(i32, value) - hn::ShiftRight<8>(hn::BitCast(i32, level));
      const auto error = hn::BitCast(u32, signed_error);
      slope = slope + (error << slope_high) - (error << slope_low);
      level = (level + (error << level_high) - (error << level_low)) + slope;
      const auto size = hn::ShiftLeft<2>(hn::Abs(signed_error)) | hn::Set(i32, 1);
      cost = cost + hn::ShiftRight<16>(hn::BitCast(u32, hn::ConvertTo(f32, size)));
    }
    hn::StoreU(cost, u32, &costs[lane]);
  }
  return costs;
}

// All predictors are alike up to the first change, so the sample starts there. Wide values lose their low
// bits in it, so that a level fits a lane.
std::size_t best_predictor(Values values, std::size_t first_change) {
  constexpr std::size_t min_sample_size = 48;
  constexpr std::size_t sampled_share = 4;
  constexpr int max_sample_bits = 20;
  const std::size_t size =
      std::min(values.size() - first_change, std::max(min_sample_size, values.size() / sampled_share));
  const Word* const sampled = &values[first_change];
  Word used_bits = 0;
  for (std::size_t i = 0; i < size; ++i)
    used_bits |= zigzag(static_cast<std::int64_t>(sampled[i] - values[0]));
  const int shift = std::max<int>(std::bit_width(used_bits), max_sample_bits) - max_sample_bits;
  std::array<std::int32_t, max_column_size / sampled_share> sample;
  for (std::size_t i = 0; i < size; ++i)
    sample[i] = static_cast<std::int32_t>(static_cast<std::int64_t>(sampled[i] - values[0]) >> shift);
  const ByPredictor costs = costs_of({sample.data(), size});
  return std::ranges::min_element(costs) - costs.begin();
}

struct Residuals {
  std::array<Word, max_column_size> values;
  std::size_t size = 0;
  std::array<std::uint16_t, 65> counts{};  // By width.
  unsigned widest = 0;
};

// Each residual waits for the one before, and constant gains make that wait short.
template <std::size_t Predictor>
void predict(Values values, Residuals& out) {
  Prediction prediction(values[0], predictors[Predictor]);
  Word used_bits = 0;
  for (std::size_t i = 1; i < values.size(); ++i) {
    const Word error = prediction.error_of(values[i]);
    prediction.learn(error);
    const Word residual = zigzag(static_cast<std::int64_t>(error));
    out.values[i - 1] = residual;
    ++out.counts[std::bit_width(residual)];
    used_bits |= residual;
  }
  out.size = values.size() - 1;
  out.widest = std::bit_width(used_bits);
}

constexpr std::array<void (*)(Values, Residuals&), predictors.size()> predict_with{
    predict<0>, predict<1>, predict<2>, predict<3>, predict<4>, predict<5>, predict<6>, predict<7>};

// Rice codes with so many low bits, and a list of the residuals that are too large. Or only that list.
struct Coding {
  static constexpr unsigned max_high_bits = 5;

  std::optional<unsigned> low_bits;

  // Wider residuals are listed.
  unsigned widest() const { return low_bits ? *low_bits + max_high_bits : 0; }
};

Coding best_coding(const Residuals& residuals) {
  const auto& counts = residuals.counts;
  std::array<std::uint32_t, 67> listed{};  // The bits to list all residuals of this width or more.
  for (unsigned width = residuals.widest; width > 0; --width)
    listed[width] = listed[width + 1] + counts[width] * 8 * (1 + (width + 6) / 7);

  constexpr unsigned overhead_bits = 16;
  // A unary code's usual length in quarters of a bit, by the width of its number.
  constexpr std::array<unsigned, Coding::max_high_bits + 1> zeros{0, 4, 10, 21, 44, 90};
  Coding best;
  std::size_t least = listed[1];
  for (unsigned low = 0; low <= std::min(residuals.widest, max_low_bits); ++low) {
    std::size_t bits = overhead_bits + residuals.size * (low + 1) + listed[low + zeros.size()];
    for (unsigned high = 1; high < zeros.size(); ++high) bits += counts[low + high] * zeros[high] / 4;
    if (bits >= least) continue;
    least = bits;
    best.low_bits = low;
  }
  return best;
}

// Leaves 0 in their places.
void write_exceptions(Residuals& residuals, Coding coding, ByteWriter out) {
  std::size_t left = 0;
  for (unsigned width = coding.widest() + 1; width <= residuals.widest; ++width)
    left += residuals.counts[width];
  out.number(left);
  for (std::size_t i = 0, next = 0; left > 0; ++i) {
    if (residuals.values[i] >> coding.widest() == 0) continue;
    out.number(i - std::exchange(next, i + 1));
    out.number(std::exchange(residuals.values[i], 0));
    --left;
  }
}

// These two put several codes at a time, since each put waits for the one before.

template <unsigned AtOnce>
ByteView pack_low_parts(Values residuals, unsigned low_bits, Bytes& buffer) {
  CodeWriter out(buffer);
  const Word mask = low_mask(low_bits);
  std::size_t next = 0;
  for (; next + AtOnce <= residuals.size(); next += AtOnce) {
    Word joined = 0;
    for (unsigned i = 0; i < AtOnce; ++i) joined |= (residuals[next + i] & mask) << (i * low_bits);
    out.put(joined, AtOnce * low_bits);
  }
  for (; next < residuals.size(); ++next) out.put(residuals[next] & mask, low_bits);
  return out.bytes();
}

ByteView pack_high_parts(Values residuals, unsigned low_bits, Bytes& buffer) {
  constexpr unsigned at_once = 8;
  CodeWriter out(buffer);
  for (std::size_t next = 0; next < residuals.size();) {
    if (next + at_once <= residuals.size()) {
      Word joined = 0;
      Word length = 0;
      for (unsigned i = 0; i < at_once; ++i) {
        length += residuals[next + i] >> low_bits;
        joined |= Word{1} << length++ % 64;
      }
      if (length <= max_field_bits) [[likely]] {
        out.put(joined, length);
        next += at_once;
        continue;
      }
    }
    const Word zeros = residuals[next++] >> low_bits;
    out.put(Word{1} << zeros, zeros + 1);
  }
  return out.bytes();
}

// The low bits and the unary high parts lie apart, so that no code waits for the length of the one before.
void write_rice(Values residuals, unsigned low_bits, ByteWriter out) {
  thread_local Bytes buffer;
  if (low_bits > 0) {
    out.raw(low_bits <= max_field_bits / 4 ? pack_low_parts<4>(residuals, low_bits, buffer)
                                           : pack_low_parts<1>(residuals, low_bits, buffer));
  }
  out.blob(pack_high_parts(residuals, low_bits, buffer));
}

void encode(Values values, Bytes& bytes) {
  ByteWriter out(bytes);
  out.number(zigzag(static_cast<std::int64_t>(values[0])));
  if (values.size() == 1) return;
  if (std::equal(values.begin() + 1, values.end(), values.begin())) return out.number(0);

  std::size_t first_change = 1;
  while (values[first_change] == values[0]) ++first_change;
  const std::size_t predictor = best_predictor(values, first_change);
  Residuals residuals;
  predict_with[predictor](values, residuals);
  const Coding coding = best_coding(residuals);
  out.number(predictor + 1);
  out.number(coding.low_bits ? *coding.low_bits + 1 : 0);
  write_exceptions(residuals, coding, out);
  if (coding.low_bits) write_rice({residuals.values.data(), residuals.size}, *coding.low_bits, out);
}

constexpr ColumnEncoder encoder_named(const char* instruction_set) { return {instruction_set, encode}; }

}  // namespace
}  // namespace grove::store::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace grove::store {

std::vector<ColumnEncoder> supported_column_encoders() { return GROVE_FOR_SUPPORTED_TARGETS(encoder_named); }

}  // namespace grove::store
#endif
