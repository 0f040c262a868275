// Writes and reads a row: the Rice codes of one round of several series, with each code taken apart.
//
// First come all prefixes, each of which is some zeros and a one. Then come all suffixes, each with as many
// bits as its code's parameter. So a reader finds every prefix by looking for ones, and every suffix by
// adding up parameters, and no code waits for the one before it. A prefix of twelve zeros escapes. The values
// that it could not hold come last, each as its width less one in six bits and then its bits below the
// highest.
//
// Highway includes this file once for each instruction set, hence the unusual guard.
#if defined(GROVE_LANE_CODES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef GROVE_LANE_CODES_INL
#undef GROVE_LANE_CODES_INL
#else
#define GROVE_LANE_CODES_INL
#endif

#include <array>

#include "model/moments/lane_math-inl.h"
#include "model/moments/rice.h"

HWY_BEFORE_NAMESPACE();
namespace grove::HWY_NAMESPACE::lane {

// A row has at most this many series, which is part of the format.
constexpr std::size_t max_row_width = 64;

// A word for each series of a row. Vectors go on past the row's last series, where they find 0.
struct alignas(64) Row : std::array<std::uint64_t, max_row_width> {};

// One number for each series that has one. All three are 0 for the others.
struct Numbers {
  Row mode;  // Its lowest bit is 1.
  Row parameter;
  Row code;  // Below 2^63.
};

// These two code each series' value in as many bits as its length says, which is at most max_field_bits.
HWY_INLINE void put_fields(CodeWriter& writer, const Row& values, const Row& lengths, std::size_t width,
                           std::size_t stride = 1) {
  CodeWriter out = writer;  // Its stores of bytes may alias anything that is not local.
  for (std::size_t at = 0; at < width; at += stride) out.put(values[at], lengths[at]);
  writer = out;
}
HWY_INLINE void get_fields(CodeReader& reader, Row& values, const Row& lengths, std::size_t width,
                           std::size_t stride = 1) {
  CodeReader in = reader;
  for (std::size_t at = 0; at < width; at += stride) values[at] = in.get(lengths[at]);
  reader = in;
}

constexpr std::size_t pair_stride = lanes == 1 ? 1 : 2;

// A string of bits in each lane.
struct Fields {
  Vector value;
  Vector length;

  // The value is of no use if the length passes 64.
  HWY_INLINE Fields followed_by(Fields next) const {
    return {value | next.value << (length & all(63)), length + next.length};
  }
  // Each even lane takes in the next, which halves the work of writing them one by one.
  HWY_INLINE Fields in_pairs() const { return followed_by({neighbours(value), neighbours(length)}); }
};

struct RowOfFields {
  Row values;
  Row lengths;

  HWY_INLINE void set(std::size_t at, Fields fields) {
    store(fields.value, values[at]);
    store(fields.length, lengths[at]);
  }
};

HWY_INLINE bool fit_a_field(Vector lengths) { return !any(less(all(max_field_bits), lengths)); }

// Calls visit(numbers, the series' position), in the order of the row.
template <std::size_t Count, class MaybeConstNumbers, class Visit>
HWY_INLINE void for_each_number(MaybeConstNumbers* numbers, std::size_t width, Visit visit) {
  for (std::size_t at = 0; at < width; ++at) {
    for (std::size_t kind = 0; kind < Count; ++kind) visit(numbers[kind], at);
  }
}

// Each series has `Count` numbers, one or two, which stay together in the prefixes, suffixes and escapes.
template <std::size_t Count>
HWY_NOINLINE void put_codes(CodeWriter& out, const Numbers* numbers, std::size_t width) {
  static_assert(2 * Count * (rice_escape_zeros + 1) <= max_field_bits);
  RowOfFields prefix_pairs;
  RowOfFields suffixes;
  RowOfFields suffix_pairs;
  Vector most_zeros = all(0);
  Vector longest = all(0);
  Vector longest_pair = all(0);
  for (std::size_t at = 0; at < width; at += lanes) {
    Fields prefix{all(0), all(0)};
    Fields suffix = prefix;
    for (std::size_t kind = 0; kind < Count; ++kind) {
      const Vector one = load(numbers[kind].mode[at]) & all(1);
      const Vector parameter = load(numbers[kind].parameter[at]);
      const Vector code = load(numbers[kind].code[at]);
      const Vector zeros = least(code >> parameter, all(rice_escape_zeros));
      most_zeros = most_of_small(most_zeros, zeros);
      const Fields own_prefix{one << zeros, zeros + one};
      const Fields own_suffix{code & ones_below(parameter), parameter};
      prefix = kind == 0 ? own_prefix : prefix.followed_by(own_prefix);
      suffix = kind == 0 ? own_suffix : suffix.followed_by(own_suffix);
    }
    const Fields suffix_pair = suffix.in_pairs();
    prefix_pairs.set(at, prefix.in_pairs());
    suffixes.set(at, suffix);
    suffix_pairs.set(at, suffix_pair);
    longest = most_of_small(longest, suffix.length);
    longest_pair = most_of_small(longest_pair, suffix_pair.length);
  }

  put_fields(out, prefix_pairs.values, prefix_pairs.lengths, width, pair_stride);
  if (fit_a_field(longest_pair)) {
    put_fields(out, suffix_pairs.values, suffix_pairs.lengths, width, pair_stride);
  } else if (fit_a_field(longest)) {
    put_fields(out, suffixes.values, suffixes.lengths, width);
  } else {
    for_each_number<Count>(numbers, width, [&](const Numbers& of_kind, std::size_t at) {
      out.put_wide(of_kind.code[at], of_kind.parameter[at]);
    });
  }

  if (!any(most_zeros == all(rice_escape_zeros))) return;
  for_each_number<Count>(numbers, width, [&](const Numbers& of_kind, std::size_t at) {
    const std::uint64_t high = of_kind.code[at] >> of_kind.parameter[at];
    if (high < rice_escape_zeros) return;
    const unsigned bits = std::bit_width(high) - 1;
    out.put(bits, rice_width_bits);
    out.put_wide(high, bits);
  });
}

// Where the prefixes of a row end, in bits from its start. The first entry is 0, so that each prefix's length
// is the difference of two neighbours.
using PrefixEnds = std::array<std::uint16_t, 1 + 2 * max_row_width + 64>;

// For each byte, the positions just past its ones.
alignas(16) constexpr auto ends_in_byte = [] {
  std::array<std::array<std::uint16_t, 8>, 256> ends{};
  for (unsigned byte = 0; byte < ends.size(); ++byte) {
    for (unsigned bit = 0, found = 0; bit < 8; ++bit) {
      if ((byte >> bit & 1) != 0) ends[byte][found++] = bit + 1;
    }
  }
  return ends;
}();

HWY_INLINE void get_prefixes(CodeReader& in, std::size_t count, PrefixEnds& ends) {
  constexpr hn::FixedTag<std::uint16_t, 8> eight;
  CodeReader ahead = in;
  ends[0] = 0;
  auto start = hn::Zero(eight);
  for (std::size_t found = 0, bits = 0; found < count; bits += max_field_bits) {
    require_format(bits < count * (rice_escape_zeros + 1), "a code is too long");
    std::uint64_t word = ahead.get(max_field_bits);
#pragma GCC unroll 7
    for (unsigned byte = 0; byte < max_field_bits / 8; ++byte, word >>= 8) {
      hn::StoreU(hn::Load(eight, ends_in_byte[word & 0xff].data()) + start, eight, &ends[1 + found]);
      start = start + hn::Set(eight, 8);
      found += std::popcount(word & 0xff);
    }
  }
  in.skip(ends[count]);
}

// Fills in the codes, given the modes and the parameters. Throws MalformedInput.
template <std::size_t Count>
HWY_NOINLINE void get_codes(CodeReader& in, Numbers* numbers, std::size_t width) {
  Row lengths;
  Row pair_lengths;
  Vector present = all(0);
  Vector longest = all(0);
  Vector longest_pair = all(0);
  for (std::size_t at = 0; at < width; at += lanes) {
    Vector length = all(0);
    for (std::size_t kind = 0; kind < Count; ++kind) {
      length = length + load(numbers[kind].parameter[at]);
      present = present + (load(numbers[kind].mode[at]) & all(1));
    }
    const Vector pair_length = length + neighbours(length);
    store(length, lengths[at]);
    store(pair_length, pair_lengths[at]);
    longest = most_of_small(longest, length);
    longest_pair = most_of_small(longest_pair, pair_length);
  }

  PrefixEnds found;
  PrefixEnds spaced;
  const std::size_t count = hn::GetLane(hn::SumOfLanes(u64, present));
  get_prefixes(in, count, found);
  if (count < Count * width) {
    // An absent number gets a prefix of no length.
    std::uint16_t* next = spaced.data();
    const std::uint16_t* last = found.data();
    *next = 0;
    for_each_number<Count>(numbers, width, [&](const Numbers& of_kind, std::size_t at) {
      last += of_kind.mode[at] & 1;
      *++next = *last;
    });
  }
  const PrefixEnds& ends = count < Count * width ? spaced : found;

  Row suffixes;
  const bool are_paired = fit_a_field(longest_pair);
  const bool are_joined = fit_a_field(longest);
  if (are_paired) {
    get_fields(in, suffixes, pair_lengths, width, pair_stride);
  } else if (are_joined) {
    get_fields(in, suffixes, lengths, width);
  } else {
    for_each_number<Count>(numbers, width, [&](Numbers& of_kind, std::size_t at) {
      of_kind.code[at] = in.get(of_kind.parameter[at]);
    });
  }

  constexpr hn::Rebind<std::uint32_t, decltype(u64)> halves;
  constexpr hn::CappedTag<std::uint16_t, Count * lanes> of_numbers;
  Vector most_zeros = all(0);
  for (std::size_t at = 0; at < width; at += lanes) {
    const auto differences =
        hn::LoadU(of_numbers, &ends[Count * at + 1]) - hn::LoadU(of_numbers, &ends[Count * at]);
    Vector prefix_lengths;
    if constexpr (Count == 1) {
      prefix_lengths = hn::PromoteTo(u64, hn::PromoteTo(halves, differences));
    } else {
      prefix_lengths = hn::PromoteTo(u64, hn::BitCast(halves, differences));
    }
    Vector joined = load(suffixes[at]);
    if (lanes > 1 && are_paired) joined = hn::OddEven(neighbours(joined >> load(lengths[at])), joined);
    for (std::size_t kind = 0; kind < Count; ++kind) {
      const Vector parameter = load(numbers[kind].parameter[at]);
      const Vector zeros =
          hn::IfThenElseZero(has(load(numbers[kind].mode[at]), 1), (prefix_lengths & all(0xffff)) - all(1));
      const Vector suffix = (are_joined ? joined : load(numbers[kind].code[at])) & ones_below(parameter);
      store(zeros << parameter | suffix, numbers[kind].code[at]);
      most_zeros = most_of_small(most_zeros, zeros);
      prefix_lengths = hn::ShiftRight<16>(prefix_lengths);
      joined = joined >> parameter;
    }
  }

  if (!any(less(all(rice_escape_zeros - 1), most_zeros))) return;
  for_each_number<Count>(numbers, width, [&](Numbers& of_kind, std::size_t at) {
    const std::uint64_t parameter = of_kind.parameter[at];
    const std::uint64_t zeros = of_kind.code[at] >> parameter;
    if (zeros < rice_escape_zeros) return;
    const auto bits = static_cast<unsigned>(in.get(rice_width_bits));
    require_format(zeros == rice_escape_zeros && bits + parameter < 63, "a code is too long");
    const auto high = std::uint64_t{1} << bits | static_cast<std::uint64_t>(in.get_wide(bits));
    of_kind.code[at] = high << parameter | (of_kind.code[at] & low_mask(parameter));
  });
}

}  // namespace grove::HWY_NAMESPACE::lane
HWY_AFTER_NAMESPACE();

#endif
