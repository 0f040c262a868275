// Arithmetic on vectors of 64-bit words, which gives the same result with every instruction set.
// Highway includes this file once for each of them, hence the unusual guard.
#if defined(GROVE_LANE_MATH_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef GROVE_LANE_MATH_INL
#undef GROVE_LANE_MATH_INL
#else
#define GROVE_LANE_MATH_INL
#endif

#include <hwy/highway.h>

#include <bit>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace grove::HWY_NAMESPACE::lane {

namespace hn = hwy::HWY_NAMESPACE;

// Without vector instructions, one lane at a time is several times as fast as Highway's imitation of two.
constexpr hn::CappedTag<std::uint64_t, HWY_TARGET == HWY_EMU128 ? 1 : 8> u64;
constexpr hn::RebindToSigned<decltype(u64)> i64;
constexpr hn::Rebind<double, decltype(u64)> f64;
constexpr hn::Repartition<std::uint32_t, decltype(u64)> u32;
constexpr hn::Repartition<std::int32_t, decltype(u64)> i32;
constexpr std::size_t lanes = hn::MaxLanes(u64);
using Vector = hn::Vec<decltype(u64)>;
using Mask = hn::Mask<decltype(u64)>;

HWY_INLINE Vector all(std::uint64_t value) { return hn::Set(u64, value); }
HWY_INLINE Vector load(const std::uint64_t& first) { return hn::LoadU(u64, &first); }
HWY_INLINE void store(Vector value, std::uint64_t& first) { hn::StoreU(value, u64, &first); }
HWY_INLINE bool any(Mask mask) { return !hn::AllFalse(u64, mask); }
HWY_INLINE Mask has(Vector value, std::uint64_t bit) { return hn::TestBit(value, all(bit)); }

// These three take their operands as signed, which the older sets compare more cheaply.
HWY_INLINE Mask less(Vector one, Vector other) {
  return hn::RebindMask(u64, hn::BitCast(i64, one) < hn::BitCast(i64, other));
}
HWY_INLINE Vector least(Vector one, Vector other) {
  return hn::BitCast(u64, hn::Min(hn::BitCast(i64, one), hn::BitCast(i64, other)));
}
HWY_INLINE Vector most(Vector one, Vector other) {
  return hn::BitCast(u64, hn::Max(hn::BitCast(i64, one), hn::BitCast(i64, other)));
}

// These two are cheaper still, for operands from 0 to below 2^31.
HWY_INLINE Vector least_of_small(Vector one, Vector other) {
  if constexpr (lanes == 1) return least(one, other);
  return hn::BitCast(u64, hn::Min(hn::BitCast(i32, one), hn::BitCast(i32, other)));
}
HWY_INLINE Vector most_of_small(Vector one, Vector other) {
  if constexpr (lanes == 1) return most(one, other);
  return hn::BitCast(u64, hn::Max(hn::BitCast(i32, one), hn::BitCast(i32, other)));
}

// All ones where it is negative, and else 0.
HWY_INLINE Vector sign_fill(Vector value) {
  return hn::BitCast(u64, hn::BroadcastSignBit(hn::BitCast(i64, value)));
}
// -1, 0 or 1, for any number but the lowest.
HWY_INLINE Vector sign_of(Vector value) { return sign_fill(value) | hn::ShiftRight<63>(all(0) - value); }

// Swaps the lanes of each pair. A lone lane has 0 beside it.
HWY_INLINE Vector neighbours(Vector value) {
#if HWY_TARGET == HWY_EMU128
  return value & all(0);
#else
  return hn::Shuffle01(value);
#endif
}

// The sets differ on shifts by 64 bits or more, so `bits` is less, here and in every other shift.
HWY_INLINE Vector ones_below(Vector bits) { return (all(1) << bits) - all(1); }

HWY_INLINE Vector zigzag(Vector value) { return hn::ShiftLeft<1>(value) ^ sign_fill(value); }
HWY_INLINE Vector unzigzag(Vector code) { return hn::ShiftRight<1>(code) ^ (all(0) - (code & all(1))); }

// The product of the operands' lower halves.
HWY_INLINE Vector product_of_halves(Vector one, Vector other) {
  return hn::MulEven(hn::BitCast(u32, one), hn::BitCast(u32, other));
}
// The same for signed halves.
HWY_INLINE Vector product_of_signed_halves(Vector one, Vector other) {
  return hn::BitCast(u64, hn::MulEven(hn::BitCast(i32, one), hn::BitCast(i32, other)));
}
// Only the lower half of `half` counts. The product wraps.
HWY_INLINE Vector product(Vector whole, Vector half) {
  if constexpr (lanes == 1) return all(hn::GetLane(whole) * static_cast<std::uint32_t>(hn::GetLane(half)));
  return product_of_halves(whole, half) +
         hn::ShiftLeft<32>(product_of_halves(hn::ShiftRight<32>(whole), half));
}

// A number below 2^52 is exact in a double, and is the mantissa of its sum with 2^52. The functions that
// follow take only such numbers.
constexpr std::uint64_t max_exact = (std::uint64_t{1} << 52) - 1;
HWY_INLINE auto as_double(Vector value) {
  return hn::BitCast(f64, value | hn::BitCast(u64, hn::Set(f64, 0x1p52))) - hn::Set(f64, 0x1p52);
}

// The position of the highest one, or 0 if there is none.
HWY_INLINE Vector highest_bit(Vector value) {
  if constexpr (lanes == 1) return all(std::bit_width(hn::GetLane(value) | 1) - 1);
  constexpr unsigned exponent_bias = 1023;
  return hn::ShiftRight<52>(hn::BitCast(u64, as_double(value | all(1)))) - all(exponent_bias);
}
HWY_INLINE Vector bit_width(Vector value) {
  return hn::IfThenZeroElse(value == all(0), highest_bit(value) + all(1));
}

// Rounded down. The divisor is not 0.
HWY_INLINE Vector quotient(Vector dividend, Vector divisor) {
  if constexpr (lanes == 1) return all(hn::GetLane(dividend) / hn::GetLane(divisor));
  const auto whole = hn::Floor(as_double(dividend) / as_double(divisor));
  return hn::BitCast(u64, whole + hn::Set(f64, 0x1p52)) & all(max_exact);
}

}  // namespace grove::HWY_NAMESPACE::lane
HWY_AFTER_NAMESPACE();

#endif
