#pragma once

#include <bit>
#include <cstring>

#include "base/bytes.h"
#include "base/units.h"

namespace grove {

static_assert(std::endian::native == std::endian::little);

inline unsigned bits_to_hold(Uint128 most) {
  const auto high = static_cast<std::uint64_t>(most >> 64);
  return high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<std::uint64_t>(most) | 1);
}

inline std::size_t whole_bytes(std::size_t bits) { return (bits + 7) / 8; }

// One unaligned load holds this many bits at any bit offset.
inline constexpr unsigned max_field_bits = 56;

// Packs fields, lowest bit first, into a buffer that has room for them all.
class BitWriter {
 public:
  explicit BitWriter(std::uint8_t* out) : out_(out) {}

  // Requires value < 2^bits and bits < 64.
  void put(std::uint64_t value, unsigned bits) {
    word_ |= value << filled_;
    filled_ += bits;
    if (filled_ < 64) return;
    std::memcpy(out_, &word_, sizeof word_);
    out_ += sizeof word_;
    filled_ -= 64;
    word_ = value >> (bits - filled_);
  }
  // Drops any bits above the field, so that a wrong value cannot spoil its neighbours.
  void put_wide(Uint128 value, unsigned bits) {
    for (; bits > max_field_bits; bits -= max_field_bits, value >>= max_field_bits) {
      put(low_bits(value, max_field_bits), max_field_bits);
    }
    put(low_bits(value, bits), bits);
  }
  void finish() { std::memcpy(out_, &word_, whole_bytes(filled_)); }

 private:
  static std::uint64_t low_bits(Uint128 value, unsigned bits) {
    return static_cast<std::uint64_t>(value) & ((std::uint64_t{1} << bits) - 1);
  }

  std::uint8_t* out_;
  std::uint64_t word_ = 0;
  unsigned filled_ = 0;
};

// The caller has checked that the input holds every field that it asks for.
class BitReader {
 public:
  explicit BitReader(ByteView in, std::size_t position_bits = 0) : in_(in), position_bits_(position_bits) {}

  // Requires bits <= max_field_bits.
  std::uint64_t get(unsigned bits) {
    const std::size_t offset = position_bits_ / 8;
    std::uint64_t word = 0;
    if (offset + sizeof word <= in_.size()) [[likely]] {
      std::memcpy(&word, in_.data() + offset, sizeof word);
    } else {
      for (std::size_t byte = in_.size(); byte > offset; --byte) word = word << 8 | in_[byte - 1];
    }
    word >>= position_bits_ % 8;
    position_bits_ += bits;
    return word & ((std::uint64_t{1} << bits) - 1);
  }
  Uint128 get_wide(unsigned bits) {
    if (bits <= max_field_bits) [[likely]]
      return get(bits);
    Uint128 value = 0;
    for (unsigned done = 0; done < bits; done += max_field_bits) {
      value |= Uint128{get(std::min(bits - done, max_field_bits))} << done;
    }
    return value;
  }

 private:
  ByteView in_;
  std::size_t position_bits_;
};

}  // namespace grove
