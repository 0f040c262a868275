// Highway includes this file once for each instruction set.
#include "store/column_decoder.h"

#include "base/vector_targets.h"
#include "store/column_format.h"

#ifndef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "store/column_decoder.cpp"
#endif
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace grove::store::HWY_NAMESPACE {
namespace {

using Word = std::uint64_t;

// So many codes are unpacked at a time. Their low parts end on a whole byte.
constexpr std::size_t group_size = 8;
using Errors = std::array<Word, max_column_size + group_size>;
// The place of each unary code's last bit, behind that of the bit before the first code. A code is shorter
// than 256 bits, so a byte of its place is enough.
using CodeEnds = std::array<std::uint8_t, 1 + max_column_size + 2 * group_size>;

struct RiceCodes {
  unsigned low_bits;
  ByteView low;  // It goes on to the end of the input, so that whole vectors can be loaded.
  ByteView high;
};

// By byte: the places of its ones, in a byte each, and their number.
constexpr auto ones_of_bytes = [] {
  struct {
    std::array<Word, 256> places{};
    std::array<std::uint8_t, 256> counts{};
  } all;
  for (unsigned byte = 0; byte < 256; ++byte) {
    for (Word bit = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) != 0) all.places[byte] |= bit << 8 * all.counts[byte]++;
    }
  }
  return all;
}();

// Finds at least so many.
void find_code_ends(ByteView bytes, std::size_t count, CodeEnds& ends) {
  constexpr Word each_byte = 0x0101'0101'0101'0101;
  ends[0] = 0xff;
  std::uint8_t* next = &ends[1];
  std::uint8_t* const enough = next + count;
  Word start = 0;
  for (const std::uint8_t byte : bytes) {
    const Word places = ones_of_bytes.places[byte] | start;
    std::memcpy(next, &places, sizeof places);
    next += ones_of_bytes.counts[byte];
    if (next >= enough) break;
    start = (start + 8 * each_byte) & 0xf8 * each_byte;
  }
  require_format(next >= enough, "a column ends early");
  std::memset(next, 0, group_size);
}

#if HWY_TARGET == HWY_AVX2 || HWY_TARGET == HWY_AVX3

namespace hn = hwy::HWY_NAMESPACE;

// A low part must fit a lane at any offset within its first byte.
constexpr unsigned max_lane_bits = 25;

// Where each code of a group lies in the 16 bytes that are loaded for its half of the vector.
struct GroupLayout {
  std::array<std::uint32_t, group_size> bytes;
  std::array<std::uint32_t, group_size> shifts;
};
constexpr auto group_layouts = [] {
  std::array<GroupLayout, max_lane_bits + 1> all{};
  for (unsigned low_bits = 0; low_bits < all.size(); ++low_bits) {
    for (unsigned lane = 0; lane < group_size; ++lane) {
      const unsigned bit = lane * low_bits - (lane < 4 ? 0 : low_bits / 2 * 8);
      all[low_bits].bytes[lane] = bit / 8 * 0x01010101 + 0x03020100;
      all[low_bits].shifts[lane] = bit % 8;
    }
  }
  return all;
}();

// Returns how many of the first `count` it has unpacked, or more.
std::size_t unpack_groups(const RiceCodes& codes, const CodeEnds& ends, std::size_t count, Errors& errors) {
  const unsigned low_bits = codes.low_bits;
  const std::size_t loaded_bytes = low_bits / 2 + 16;
  if (low_bits > max_lane_bits || codes.low.size() < loaded_bytes) return 0;
  const hn::FixedTag<std::uint32_t, group_size> u32;
  const hn::RebindToSigned<decltype(u32)> i32;
  const hn::Rebind<std::uint8_t, decltype(u32)> u8;
  const hn::Repartition<std::uint8_t, decltype(u32)> bytes;
  const hn::Half<decltype(bytes)> half_bytes;
  const hn::Repartition<std::int64_t, decltype(u32)> i64;
  const hn::Half<decltype(i32)> half_i32;
  const auto choice = hn::LoadU(u32, group_layouts[low_bits].bytes.data());
  const auto shifts = hn::LoadU(u32, group_layouts[low_bits].shifts.data());
  const auto mask = hn::Set(u32, (1U << low_bits) - 1);
  const auto high_shift = hn::Set(u32, low_bits);
  const auto one = hn::Set(u32, 1);
  const std::uint8_t* const last = codes.low.data() + (codes.low.size() - loaded_bytes);
  std::size_t done = 0;
  for (const std::uint8_t* low = codes.low.data(); done < count && low <= last;
       done += group_size, low += low_bits) {
    const auto loaded =
        hn::Combine(bytes, hn::LoadU(half_bytes, low + low_bits / 2), hn::LoadU(half_bytes, low));
    const auto lows = hn::TableLookupBytes(hn::BitCast(u32, loaded), choice) >> shifts & mask;
    const auto highs = hn::PromoteTo(u32, hn::LoadU(u8, &ends[done + 1]) - hn::LoadU(u8, &ends[done])) - one;
    const auto code = highs << high_shift | lows;
    const auto error = hn::BitCast(i32, hn::ShiftRight<1>(code) ^ (hn::Zero(u32) - (code & one)));
    auto* const out = reinterpret_cast<std::int64_t*>(&errors[done]);
    hn::StoreU(hn::PromoteTo(i64, hn::LowerHalf(half_i32, error)), i64, out);
    hn::StoreU(hn::PromoteTo(i64, hn::UpperHalf(half_i32, error)), i64, out + group_size / 2);
  }
  return done;
}

#else

// The other sets have no vectors of a whole group.
std::size_t unpack_groups(const RiceCodes&, const CodeEnds&, std::size_t, Errors&) { return 0; }

#endif

void unpack(const RiceCodes& codes, std::size_t count, Errors& errors) {
  CodeEnds ends;
  find_code_ends(codes.high, count, ends);
  const std::size_t done = unpack_groups(codes, ends, count, errors);
  BitReader low(codes.low, done * codes.low_bits);
  for (std::size_t i = done; i < count; ++i) {
    const Word high = static_cast<std::uint8_t>(ends[i + 1] - ends[i] - 1);
    errors[i] = static_cast<Word>(unzigzag(high << codes.low_bits | low.get(codes.low_bits)));
  }
}

// Calls visit(place, residual) for each.
template <class Visit>
void read_exceptions(ByteReader& in, std::size_t size, Visit visit) {
  for (std::size_t left = in.number(size), place = 0; left > 0; --left, ++place) {
    place += in.number(size);
    require_format(place < size, "an exception is outside its column");
    visit(place, in.number());
  }
}

// Reads past the errors of `size` predictions, and gives the first `count`.
void read_errors(ByteReader& in, std::size_t size, std::size_t count, Errors& errors) {
  const auto coding = in.number<unsigned>(max_low_bits + 1);
  ByteReader exceptions = in;
  bool has_exceptions = false;
  read_exceptions(in, size, [&](std::size_t place, Word) { has_exceptions |= place < count; });
  if (coding == 0) {
    std::fill_n(errors.begin(), count, 0);
  } else {
    const ByteView low = ByteReader(in).rest();
    in.raw(whole_bytes(size * (coding - 1)));
    const RiceCodes codes{coding - 1, low, in.blob()};
    if (count > 0) unpack(codes, count, errors);
  }
  if (!has_exceptions) return;
  read_exceptions(exceptions, size, [&](std::size_t place, Word residual) {
    errors[place] = static_cast<Word>(unzigzag(residual));
  });
}

// Constant gains make shifts of the products.
template <std::size_t Predictor>
void restore(Word first, std::span<const Word> skipped, std::span<const Word> errors, Word* out,
             std::ptrdiff_t step) {
  Prediction prediction(first, predictors[Predictor]);
  prediction.learn(skipped);
#pragma GCC unroll 4
  for (const Word error : errors) {
    *out = prediction.next() + error;
    out += step;
    prediction.learn(error);
  }
}

constexpr std::array restore_with{restore<0>, restore<1>, restore<2>, restore<3>,
                                  restore<4>, restore<5>, restore<6>, restore<7>};
static_assert(restore_with.size() == predictors.size());

bool decode(ByteReader& in, const ColumnPart& part, std::span<Word> out) {
  const auto first = static_cast<Word>(unzigzag(in.number()));
  const std::size_t predictor = part.size == 1 ? 0 : in.number(predictors.size());
  if (predictor == 0) {
    std::ranges::fill(out, first);
    return true;
  }
  // The first value has no error.
  const std::size_t count = part.skipped + out.size() - 1;
  const std::size_t skipped = std::max<std::size_t>(part.skipped, 1) - 1;
  Errors errors;
  read_errors(in, part.size - 1, count, errors);
  const std::ptrdiff_t step = part.is_reversed ? -1 : 1;
  Word* next = part.is_reversed ? &out.back() : &out.front();
  if (part.skipped == 0) *next = first;
  if (count == 0) return true;
  if (part.skipped == 0) next += step;
  restore_with[predictor - 1](first, {errors.data(), skipped}, {&errors[skipped], count - skipped}, next,
                              step);
  return false;
}

constexpr ColumnDecoder decoder_named(const char* instruction_set) { return {instruction_set, decode}; }

}  // namespace
}  // namespace grove::store::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace grove::store {

std::vector<ColumnDecoder> supported_column_decoders() { return GROVE_FOR_SUPPORTED_TARGETS(decoder_named); }

}  // namespace grove::store
#endif
