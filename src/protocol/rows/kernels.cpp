// Highway includes this file once for each instruction set.
#include "protocol/rows/kernels.h"

#include <bit>
#include <cstring>

#include "base/vector_targets.h"
#include "model/moments/bits.h"

#ifndef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "protocol/rows/kernels.cpp"
#endif
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace grove::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<std::uint16_t, vector_cells> u16;
constexpr hn::RebindToSigned<decltype(u16)> i16;
constexpr hn::Repartition<std::uint8_t, decltype(u16)> u8;
constexpr hn::Repartition<std::uint32_t, decltype(u16)> u32;
constexpr hn::Repartition<std::int32_t, decltype(u16)> i32;
constexpr hn::Repartition<std::uint64_t, decltype(u16)> u64;
constexpr std::size_t lanes = hn::MaxLanes(u16);
using Vector = hn::Vec<decltype(u16)>;
using Mask = hn::Mask<decltype(u16)>;

HWY_INLINE Vector all(unsigned value) { return hn::Set(u16, static_cast<std::uint16_t>(value)); }
HWY_INLINE Vector load(const Cell* cells) { return hn::BitCast(u16, hn::LoadU(i16, cells)); }
HWY_INLINE Vector load(const std::uint8_t* bytes) {
  return hn::PromoteTo(u16, hn::LoadU(hn::Rebind<std::uint8_t, decltype(u16)>(), bytes));
}
HWY_INLINE Mask is_present(Vector cells) {
  return hn::RebindMask(u16, hn::BitCast(i16, cells) > hn::Set(i16, -1));
}
HWY_INLINE Vector ones_below(Vector bits) { return (all(1) << bits) - all(1); }
template <int Bits>
HWY_INLINE Vector signed_shift_right(Vector value) {
  return hn::BitCast(u16, hn::ShiftRight<Bits>(hn::BitCast(i16, value)));
}

HWY_INLINE Vector bit_width(Vector value) {
  alignas(16) static constexpr std::uint8_t of_low_half[]{0, 1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 4};
  alignas(16) static constexpr std::uint8_t of_high_half[]{0, 5, 6, 6, 7, 7, 7, 7, 8, 8, 8, 8, 8, 8, 8, 8};
  const auto look_up = [](const std::uint8_t* table, Vector halves) HWY_ATTR {
    return hn::TableLookupBytes(hn::LoadDup128(u8, table), hn::BitCast(u8, halves & all(0x0f0f)));
  };
  const Vector of_bytes =
      hn::BitCast(u16, hn::Max(look_up(of_low_half, value), look_up(of_high_half, hn::ShiftRight<4>(value))));
  const Vector high = hn::ShiftRight<8>(of_bytes);
  return hn::IfThenElse(high == all(0), of_bytes, high + all(8));
}

// Twice the difference, which makes it wrap at 15 bits.
HWY_INLINE Vector doubled_difference(Vector value, Vector guess) { return hn::ShiftLeft<1>(value - guess); }
HWY_INLINE Vector zigzag(Vector doubled) { return doubled ^ signed_shift_right<15>(doubled); }

// One vector of ColumnModels, in registers. The predictor and the code's order stay fixed for a block, so
// that a decoder finds all of its fields before it knows any value.
class Model {
 public:
  HWY_INLINE Model(Block block, std::size_t column)
      : stored_(block.models[column / vector_cells]), lane_(column % vector_cells) {}

  HWY_INLINE Vector order() const { return order_; }
  HWY_INLINE Vector plain_bits() const { return get(stored_.plain_bits); }
  HWY_INLINE Vector guess() const { return hn::IfThenElse(uses_level_, level_, last_); }

  HWY_INLINE void learn(Vector value, Mask present) {
    const Vector off_level = doubled_difference(value, level_);
    const Vector level_step = signed_shift_right<2>(signed_shift_right<1>(off_level) + all(2));
    last_error_ = hn::IfThenElse(present, blend(last_error_, doubled_difference(value, last_)), last_error_);
    level_error_ = hn::IfThenElse(present, blend(level_error_, off_level), level_error_);
    level_ = hn::IfThenElse(present, level_ + level_step, level_);
    last_ = hn::IfThenElse(present, value, last_);
  }
  HWY_INLINE void store() const {
    hn::Store(last_, u16, &stored_.last[lane_]);
    hn::Store(level_, u16, &stored_.level[lane_]);
    hn::Store(last_error_, u16, &stored_.last_error[lane_]);
    hn::Store(level_error_, u16, &stored_.level_error[lane_]);
  }

 private:
  // An error at most doubles in a round, so one step in a calm series is soon forgotten.
  static HWY_INLINE Vector blend(Vector error, Vector doubled) {
    return hn::SaturatedAdd(error - hn::ShiftRight<4>(error),
                            hn::Min(zigzag(doubled), hn::SaturatedAdd(error, all(16))));
  }
  static HWY_INLINE Vector order_for(Vector error) {
    return bit_width(hn::ShiftRight<5>(error) + hn::ShiftRight<7>(error));
  }
  HWY_INLINE Vector get(const ColumnModels::Lanes& field) const { return hn::Load(u16, &field[lane_]); }

  ColumnModels& stored_;
  std::size_t lane_;
  Vector last_ = get(stored_.last);
  Vector level_ = get(stored_.level);
  Vector last_error_ = get(stored_.last_error);
  Vector level_error_ = get(stored_.level_error);
  Mask uses_level_ = level_error_ < last_error_;
  Vector order_ = order_for(hn::Min(level_error_, last_error_));
};

// Calls visit(model, cell) for each vector of each row. The last columns go first: their vector spills into
// the next row, and the first columns then overwrite that.
template <class Visit>
HWY_INLINE void for_each_vector(Block block, Visit visit) {
  for (std::size_t end = (block.columns + lanes - 1) / lanes * lanes; end > 0; end -= lanes) {
    Model model(block, end - lanes);
    for (std::size_t cell = end - lanes; cell < block.cells(); cell += block.columns) visit(model, cell);
    model.store();
  }
}

bool narrow(std::span<const std::uint64_t> values, const std::uint64_t* steps, Cell* cells) {
  constexpr hn::Rebind<std::uint16_t, decltype(u64)> narrow_lanes;
  constexpr std::size_t width = hn::MaxLanes(u64);
  static_assert(width <= RowKernels::least_to_narrow);
  // Adding 1 turns no_reading into 0, and the differences go negative only for a value that is too large.
  auto any_negative = hn::Zero(u64);
  for (std::size_t next = 0; next < values.size(); next += width) {
    const std::size_t first = std::min(next, values.size() - width);
    const auto value = hn::LoadU(u64, &values[first]);
    any_negative = hn::Or3(any_negative, hn::LoadU(u64, steps + first) - value, value + hn::Set(u64, 1));
    hn::StoreU(hn::TruncateTo(narrow_lanes, value), narrow_lanes,
               reinterpret_cast<std::uint16_t*>(cells + first));
  }
  return hn::AllTrue(u64, hn::ShiftRight<63>(any_negative) == hn::Zero(u64));
}

std::size_t mark_present(std::span<const Cell> cells, std::uint8_t* bitmap) {
  std::size_t count = 0;
  for (std::size_t cell = 0; cell < cells.size(); cell += lanes) {
    Mask present = is_present(load(&cells[cell]));
    if (cells.size() - cell < lanes) present = hn::And(present, hn::FirstN(u16, cells.size() - cell));
    hn::StoreMaskBits(u16, present, bitmap + cell / 8);
    count += hn::CountTrue(u16, present);
  }
  return count;
}

HWY_INLINE void store(BitFields fields, std::size_t cell, Mask present, Vector values, Vector lengths) {
  hn::StoreU(hn::IfThenElseZero(present, values), u16, fields.values + cell);
  hn::StoreU(hn::IfThenElseZero(present, lengths), u16, fields.lengths + cell);
}

void predict(Block block, const Cell* cells, BitFields prefixes, BitFields suffixes, BitFields plain) {
  for_each_vector(block, [&](Model& model, std::size_t cell) HWY_ATTR {
    const Vector value = load(cells + cell);
    const Mask present = is_present(value);
    const Vector residual = zigzag(doubled_difference(value, model.guess()));
    const Vector excess = hn::SaturatedSub(bit_width(residual), model.order());
    const Vector suffix_length = model.order() + hn::SaturatedSub(excess, all(1));
    store(prefixes, cell, present, all(1) << excess, excess + all(1));
    store(suffixes, cell, present, residual & ones_below(suffix_length), suffix_length);
    store(plain, cell, present, value, model.plain_bits());
    model.learn(value, present);
  });
}

// Neighbouring lanes of `Half` bits, as the two halves of one lane.
template <int Half, class Lanes>
HWY_INLINE Lanes low_half(Lanes pairs) {
  return pairs & hn::Set(hn::DFromV<Lanes>(), (std::uint64_t{1} << Half) - 1);
}
template <int Half, class Lanes>
HWY_INLINE Lanes add_halves(Lanes pairs) {
  return low_half<Half>(pairs) + hn::ShiftRight<Half>(pairs);
}
template <int Half, class Lanes>
HWY_INLINE Lanes join_halves(Lanes pairs, Lanes lengths) {
  return low_half<Half>(pairs) | (hn::ShiftRight<Half>(pairs) << low_half<Half>(lengths));
}
// Leaves stray bits above each half's length.
template <int Half, class Lanes>
HWY_INLINE Lanes split_halves(Lanes joined, Lanes lengths) {
  return low_half<Half>(joined) | hn::ShiftLeft<Half>(joined >> low_half<Half>(lengths));
}

std::size_t total_length(std::span<const std::uint16_t> lengths) {
  auto totals = hn::Zero(u64);
  std::size_t index = 0;
  for (; index + lanes <= lengths.size(); index += lanes)
    totals += hn::SumsOf8(hn::BitCast(u8, hn::LoadU(u16, &lengths[index])));
  const Vector rest =
      hn::IfThenElseZero(hn::FirstN(u16, lengths.size() - index), hn::LoadU(u16, lengths.data() + index));
  return hn::GetLane(hn::SumOfLanes(u64, totals + hn::SumsOf8(hn::BitCast(u8, rest))));
}

// Vectors join or split four fields to a word, so the serial part has a quarter of the steps. The two parts
// alternate by the stretch, since a load must wait if it follows stores of another width too closely.
constexpr std::size_t fields_per_word = 4;
constexpr std::size_t stretch_fields = 512;
struct Words {
  alignas(64) std::array<std::uint64_t, stretch_fields / fields_per_word> values;
  alignas(64) std::array<std::uint64_t, stretch_fields / fields_per_word> lengths;
};

// Makes one word of each two, and returns whether all of them fit.
HWY_INLINE bool join_words(const Words& words, std::size_t count, Words& joined) {
  constexpr std::size_t width = hn::MaxLanes(u64);
  if (count % (2 * width) != 0) return false;
  auto any_length = hn::Zero(u64);
  for (std::size_t index = 0; index < count; index += 2 * width) {
    const auto values = hn::Load(u64, &words.values[index]);
    const auto lengths = hn::Load(u64, &words.lengths[index]);
    const auto more_values = hn::Load(u64, &words.values[index + width]);
    const auto more_lengths = hn::Load(u64, &words.lengths[index + width]);
    const auto low_lengths = hn::ConcatEven(u64, more_lengths, lengths);
    const auto high = hn::ConcatOdd(u64, more_values, values) << (low_lengths & hn::Set(u64, 63));
    const auto sums = low_lengths + hn::ConcatOdd(u64, more_lengths, lengths);
    hn::Store(hn::ConcatEven(u64, more_values, values) | high, u64, &joined.values[index / 2]);
    hn::Store(sums, u64, &joined.lengths[index / 2]);
    any_length |= sums;
  }
  return hn::AllTrue(u64, hn::ShiftRight<6>(any_length) == hn::Zero(u64));
}

std::size_t pack(BitFields fields, std::size_t count, std::uint8_t* out) {
  hn::StoreU(all(0), u16, fields.values + count);
  hn::StoreU(all(0), u16, fields.lengths + count);
  std::array<Words, 2> buffers;
  std::uint64_t position = 0;
  std::uint64_t open_word = 0;
  for (std::size_t first = 0; first < count; first += stretch_fields) {
    const std::size_t size = std::min(stretch_fields, count - first);
    Words* words = &buffers[0];
    Words* spare = &buffers[1];
    for (std::size_t index = 0; index < size; index += lanes) {
      const auto lengths = hn::BitCast(u32, hn::LoadU(u16, fields.lengths + first + index));
      const auto pairs =
          join_halves<16>(hn::BitCast(u32, hn::LoadU(u16, fields.values + first + index)), lengths);
      const auto pair_lengths = hn::BitCast(u64, add_halves<16>(lengths));
      hn::Store(join_halves<32>(hn::BitCast(u64, pairs), pair_lengths), u64,
                &words->values[index / fields_per_word]);
      hn::Store(add_halves<32>(pair_lengths), u64, &words->lengths[index / fields_per_word]);
    }
    std::size_t word_count = (size + fields_per_word - 1) / fields_per_word;
    for (; join_words(*words, word_count, *spare); word_count /= 2) std::swap(words, spare);
    // Whether a word fills is too random for a branch.
    for (std::size_t index = 0; index < word_count; ++index) {
      const std::uint64_t value = words->values[index];
      const std::uint64_t end = position + words->lengths[index];
      open_word |= value << position % 64;
      std::memcpy(out + position / 64 * 8, &open_word, 8);
      open_word = (open_word & (end / 64 - position / 64 - 1)) | (value >> 1 >> ~position % 64);
      position = end;
    }
  }
  std::memcpy(out + position / 64 * 8, &open_word, 8);
  return whole_bytes(position);
}

void spread(const std::uint8_t* items, std::span<const std::uint8_t> bitmap, std::uint8_t* out) {
  static constexpr auto shuffles = [] {
    std::array<std::array<std::uint8_t, 8>, 256> table{};
    for (unsigned byte = 0; byte < 256; ++byte) {
      for (unsigned bit = 0, taken = 0; bit < 8; ++bit)
        table[byte][bit] = (byte >> bit) % 2 != 0 ? taken++ : 0x80;
    }
    return table;
  }();
  constexpr hn::Full64<std::uint8_t> eight;
  for (const std::uint8_t byte : bitmap) {
    hn::StoreU(hn::TableLookupBytesOr0(hn::LoadU(eight, items), hn::LoadU(eight, shuffles[byte].data())),
               eight, out);
    items += std::popcount(byte);
    out += 8;
  }
}

void measure(Block block, bool is_plain, const std::uint8_t* prefix_lengths, std::uint16_t* lengths) {
  for_each_vector(block, [&](Model& model, std::size_t cell) HWY_ATTR {
    const Vector prefix_length = load(prefix_lengths + cell);
    const Vector length =
        is_plain ? model.plain_bits() : model.order() + hn::SaturatedSub(prefix_length, all(2));
    hn::StoreU(hn::IfThenZeroElse(prefix_length == all(0), length), u16, lengths + cell);
  });
}

std::size_t unpack(ByteView in, BitFields fields, std::size_t count) {
  hn::StoreU(all(0), u16, fields.lengths + count);
  const std::size_t size_bytes = whole_bytes(total_length({fields.lengths, count}));
  require_format(size_bytes <= in.size(), "the input ends early");
  Words words;
  std::uint64_t position = 0;
  for (std::size_t first = 0; first < count; first += stretch_fields) {
    const std::size_t size = std::min(stretch_fields, count - first);
    Vector longest = all(0);
    for (std::size_t index = 0; index < size; index += lanes) {
      const Vector lengths = hn::LoadU(u16, fields.lengths + first + index);
      longest = hn::Max(longest, lengths);
      hn::Store(hn::SumsOf8(hn::BitCast(u8, lengths)), u64, &words.lengths[index / fields_per_word]);
    }
    require_format(hn::AllFalse(u16, longest > all(cell_bits)), "a reading's code is too long");
    for (std::size_t index = 0; index * fields_per_word < size; ++index) {
      std::uint64_t low = 0;
      std::uint64_t high = 0;
      std::memcpy(&low, in.data() + position / 8, 8);
      std::memcpy(&high, in.data() + position / 8 + 1, 8);
      words.values[index] = low >> position % 8 | high << (8 - position % 8);
      position += words.lengths[index];
    }
    for (std::size_t index = 0; index < size; index += lanes) {
      const Vector lengths = hn::LoadU(u16, fields.lengths + first + index);
      const auto pair_lengths = hn::BitCast(u64, add_halves<16>(hn::BitCast(u32, lengths)));
      const auto pairs =
          split_halves<32>(hn::Load(u64, &words.values[index / fields_per_word]), pair_lengths);
      const auto values = split_halves<16>(hn::BitCast(u32, pairs), hn::BitCast(u32, lengths));
      hn::StoreU(hn::BitCast(u16, values) & ones_below(lengths), u16, fields.values + first + index);
    }
  }
  return size_bytes;
}

void restore(Block block, bool is_plain, const std::uint8_t* prefix_lengths, BitFields fields, Cell* cells) {
  for_each_vector(block, [&](Model& model, std::size_t cell) HWY_ATTR {
    const Vector prefix_length = load(prefix_lengths + cell);
    const Mask present = prefix_length != all(0);
    Vector value = hn::LoadU(u16, fields.values + cell);
    if (!is_plain) {
      const Vector top_bit = all(1) << (hn::LoadU(u16, fields.lengths + cell) & all(15));
      const Vector residual = value | hn::IfThenElseZero(prefix_length > all(1), top_bit);
      value = (model.guess() + (hn::ShiftRight<1>(residual) ^ (all(0) - (residual & all(1))))) & all(0x7fff);
    }
    hn::StoreU(hn::BitCast(i16, hn::IfThenElse(present, value, all(absent_cell))), i16, cells + cell);
    model.learn(value, present);
  });
}

// Each wide lane gets the products of some four narrow ones.
HWY_INLINE auto add_products(Vector left, Vector right) {
  auto more = hn::Zero(i32);
  const auto some = hn::ReorderWidenMulAccumulate(i32, hn::BitCast(i16, left), hn::BitCast(i16, right),
                                                  hn::Zero(i32), more);
  return add_halves<32>(hn::BitCast(u64, some + more));
}

Cell add_rows(const Cell* cells, std::size_t width, std::size_t stride, std::span<CellSums> rows) {
  // The sum rides above the squares, so that a row needs only one sum across lanes.
  constexpr int square_bits = 2 * cell_bits + std::bit_width(RowKernels::most_to_add);
  const std::size_t last = (width - 1) / lanes * lanes;
  const Vector past_the_end = hn::VecFromMask(u16, hn::Not(hn::FirstN(u16, width - last)));
  Vector largest = all(0);
  for (CellSums& row : rows) {
    auto totals = hn::Zero(u64);
    std::size_t count = 0;
    const auto add = [&](Vector some) HWY_ATTR {
      const Mask present = is_present(some);
      const Vector values = hn::IfThenElseZero(present, some);
      largest = hn::Max(largest, values);
      count += hn::CountTrue(u16, present);
      totals += add_products(values, values) + hn::ShiftLeft<square_bits>(add_products(values, all(1)));
    };
    for (std::size_t first = 0; first < last; first += lanes) add(load(cells + first));
    add(load(cells + last) | past_the_end);
    const std::uint64_t total = hn::GetLane(hn::SumOfLanes(u64, totals));
    row = {count, total >> square_bits, total % (std::uint64_t{1} << square_bits)};
    cells += stride;
  }
  const auto pairs = hn::BitCast(u32, largest);
  return static_cast<Cell>(
      hn::GetLane(hn::MaxOfLanes(u32, hn::Max(low_half<16>(pairs), hn::ShiftRight<16>(pairs)))));
}

constexpr RowKernels kernels_named(const char* instruction_set) {
  return {instruction_set, narrow,  mark_present, predict, total_length, pack,
          spread,          measure, unpack,       restore, add_rows};
}

}  // namespace
}  // namespace grove::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace grove {

std::span<const RowKernels> supported_row_kernels() {
  static const std::vector<RowKernels> supported = GROVE_FOR_SUPPORTED_TARGETS(kernels_named);
  return supported;
}

}  // namespace grove
#endif
