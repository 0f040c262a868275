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

#include "model/moments/lane_math-inl.h"

HWY_BEFORE_NAMESPACE();
namespace grove::store::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
namespace lane = grove::HWY_NAMESPACE::lane;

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
  for (std::size_t first = 0; first < predictors.size(); first += hn::Lanes(u32)) {
    const auto level_high = hn::LoadU(u32, &level_gain.high[first]);
    const auto level_low = hn::LoadU(u32, &level_gain.low[first]);
    const auto slope_high = hn::LoadU(u32, &slope_gain.high[first]);
    const auto slope_low = hn::LoadU(u32, &slope_gain.low[first]);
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
    hn::StoreU(cost, u32, &costs[first]);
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

// Vectors work on whole groups of residuals, so zeros follow the last up to the end of its group.
constexpr std::size_t group_size = 64;
static_assert(max_column_size % group_size == 0);

struct Residuals {
  alignas(64) std::array<Word, max_column_size + group_size> values;
  std::size_t size = 0;
  std::array<std::uint16_t, 65> counts{};  // By width, from 1 on.
  unsigned widest = 0;
};

// Each error waits for the one before, and constant gains make that wait short.
template <std::size_t Predictor>
void predict(Values values, Word* errors) {
  Prediction prediction(values[0], predictors[Predictor]);
#pragma GCC unroll 4
  for (const Word value : values.subspan(1)) {
    const Word error = prediction.error_of(value);
    prediction.learn(error);
    *errors++ = error;
  }
}

// Turns errors into residuals, and counts their widths.
void measure(Residuals& residuals) {
  constexpr hn::Rebind<std::uint8_t, decltype(lane::u64)> byte_lanes;
  constexpr hn::CappedTag<std::uint8_t, group_size> u8;
  const std::size_t size = residuals.size;
  Word* const values = residuals.values.data();
  alignas(64) std::array<std::uint8_t, max_column_size + group_size> widths;
  for (std::size_t i = 0; i < group_size; i += lane::lanes) lane::store(lane::all(0), values[size + i]);
  lane::Vector any_bits = lane::all(0);
  for (std::size_t i = 0; i < size; i += lane::lanes) {
    const lane::Vector residual = lane::zigzag(lane::load(values[i]));
    lane::store(residual, values[i]);
    any_bits |= residual;
    hn::StoreU(hn::TruncateTo(byte_lanes, lane::highest_bit(residual + residual)), byte_lanes, &widths[i]);
  }
  std::memset(&widths[size], 0, group_size);
  const Word largest = hn::GetLane(hn::MaxOfLanes(lane::u64, any_bits));
  if (largest > lane::max_exact / 2) [[unlikely]] {
    for (std::size_t i = 0; i < size; ++i) widths[i] = std::bit_width(values[i]);
  }
  residuals.widest = std::bit_width(largest);
  for (unsigned width = 1; width <= residuals.widest; ++width) {
    std::size_t count = 0;
    for (std::size_t i = 0; i < size; i += hn::Lanes(u8))
      count += hn::CountTrue(u8, hn::Load(u8, &widths[i]) == hn::Set(u8, width));
    residuals.counts[width] = count;
  }
}

constexpr std::array<void (*)(Values, Word*), predictors.size()> predict_with{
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

struct Codes {
  lane::Vector bits;
  lane::Vector lengths;
};

// Joins each so many neighbouring codes in a lane. The bits are spoilt where the length is above 63.
template <std::size_t Count, class CodesOf>
HWY_INLINE Codes join(const Word* residuals, CodesOf codes_of) {
  if constexpr (Count == 1) {
    return codes_of(lane::load(*residuals));
  } else {
    Codes first = join<Count / 2>(residuals, codes_of);
    Codes second = join<Count / 2>(residuals + Count / 2 * lane::lanes, codes_of);
    if constexpr (lane::lanes > 1) {
      const auto [bits, lengths] = first;
      first = {hn::ConcatEven(lane::u64, second.bits, bits),
               hn::ConcatEven(lane::u64, second.lengths, lengths)};
      second = {hn::ConcatOdd(lane::u64, second.bits, bits),
                hn::ConcatOdd(lane::u64, second.lengths, lengths)};
    }
    return {first.bits | second.bits << (first.lengths & lane::all(63)), first.lengths + second.lengths};
  }
}

// Puts several codes at a time, since each put waits for the one before.
template <std::size_t AtOnce, class CodesOf>
HWY_INLINE ByteView pack(const Residuals& residuals, Bytes& buffer, CodesOf codes_of) {
  static_assert(group_size % (AtOnce * lane::lanes) == 0);
  const Word* const values = residuals.values.data();
  const std::size_t size = residuals.size;
  std::array<Word, max_column_size / AtOnce> bits;
  std::array<Word, max_column_size / AtOnce> lengths;
  for (std::size_t word = 0; word < size / AtOnce; word += lane::lanes) {
    const Codes joined = join<AtOnce>(values + word * AtOnce, codes_of);
    lane::store(joined.bits, bits[word]);
    lane::store(joined.lengths, lengths[word]);
  }
  CodeWriter out(buffer);
  const auto put_singly = [&](std::size_t first, std::size_t end) HWY_ATTR {
    for (; first < end; ++first) {
      const Codes code = codes_of(lane::all(values[first]));
      out.put(hn::GetLane(code.bits), hn::GetLane(code.lengths));
    }
  };
  for (std::size_t word = 0; word < size / AtOnce; ++word) {
    if (lengths[word] <= max_field_bits) [[likely]] {
      out.put(bits[word], lengths[word]);
    } else {
      put_singly(word * AtOnce, (word + 1) * AtOnce);
    }
  }
  put_singly(size / AtOnce * AtOnce, size);
  return out.bytes();
}

// The low bits and the unary high parts lie apart, so that no code waits for the length of the one before.
void write_rice(const Residuals& residuals, unsigned low_bits, ByteWriter out) {
  thread_local Bytes buffer;
  const auto low_part = [=](lane::Vector residual) HWY_ATTR {
    return Codes{residual & lane::all(low_mask(low_bits)), lane::all(low_bits)};
  };
  const auto high_part = [=](lane::Vector residual) HWY_ATTR {
    const lane::Vector zeros = residual >> lane::all(low_bits);
    return Codes{lane::all(1) << zeros, zeros + lane::all(1)};
  };
  if (low_bits > 0) {
    out.raw(low_bits <= max_field_bits / 8   ? pack<8>(residuals, buffer, low_part)
            : low_bits <= max_field_bits / 4 ? pack<4>(residuals, buffer, low_part)
            : low_bits <= max_field_bits / 2 ? pack<2>(residuals, buffer, low_part)
                                             : pack<1>(residuals, buffer, low_part));
  }
  out.blob(pack<8>(residuals, buffer, high_part));
}

void encode(Values values, Bytes& bytes) {
  ByteWriter out(bytes);
  out.number(zigzag(static_cast<std::int64_t>(values[0])));
  if (values.size() == 1) return;
  if (values[0] == values.back() && std::equal(values.begin() + 1, values.end(), values.begin()))
    return out.number(0);

  std::size_t first_change = 1;
  while (values[first_change] == values[0]) ++first_change;
  const std::size_t predictor = best_predictor(values, first_change);
  Residuals residuals;
  residuals.size = values.size() - 1;
  predict_with[predictor](values, residuals.values.data());
  measure(residuals);
  const Coding coding = best_coding(residuals);
  out.number(predictor + 1);
  out.number(coding.low_bits ? *coding.low_bits + 1 : 0);
  write_exceptions(residuals, coding, out);
  if (coding.low_bits) write_rice(residuals, *coding.low_bits, out);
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
