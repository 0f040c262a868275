#pragma once

#include "model/moments/bits.h"

// Rice codes, lowest bit first. A value v under the parameter k is v >> k zeros, a one, and v's low k bits.
// Twelve zeros escape: six bits then give v's width less one, and v follows in that width.
namespace grove {

inline constexpr unsigned rice_escape_zeros = 12;
inline constexpr unsigned rice_width_bits = 6;
inline constexpr unsigned max_rice_parameter = max_field_bits - rice_escape_zeros;

// 0, -1, 1, -2, ... become 0, 1, 2, 3, ...
inline std::uint64_t zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value) << 1 ^ static_cast<std::uint64_t>(value >> 63);
}
inline std::int64_t unzigzag(std::uint64_t code) {
  return static_cast<std::int64_t>(code >> 1 ^ (0 - (code & 1)));
}

inline std::uint64_t low_mask(unsigned bits) { return (std::uint64_t{1} << bits) - 1; }

// Follows the mean of about the last 8 values, and gives the parameter that suits it.
class RiceScale {
 public:
  static constexpr unsigned memory = 3;
  static constexpr std::uint64_t max_total = std::uint64_t{1} << (max_rice_parameter + memory);

  explicit RiceScale(std::uint64_t mean = 0) : total_(std::min(mean, max_total >> memory) << memory) {}

  unsigned parameter() const { return std::bit_width(total_ >> memory | 1) - 1; }
  // One outlier counts for little, or a step would make the next hundred values dear.
  void add(std::uint64_t value) {
    total_ = std::min(total_ - ((total_ + low_mask(memory)) >> memory) + std::min(value, 2 * total_ + 16),
                      max_total);
  }

  bool operator==(const RiceScale&) const = default;
  friend void encode(ByteWriter& out, RiceScale scale) { out.number(scale.total_); }
  friend void decode(ByteReader& in, RiceScale& scale) { scale.total_ = in.number(max_total); }

 private:
  friend struct PackedForecast;

  std::uint64_t total_;
};

// Writes over a buffer from its start, and grows it as needed. Keep the buffer, and keep the writer in a
// local variable, so that it stays in registers.
class CodeWriter {
 public:
  explicit CodeWriter(Bytes& buffer)
      : buffer_(&buffer), next_(buffer.data()), end_(buffer.data() + buffer.size()) {}

  // The value has no more than `bits`, which is at most max_field_bits.
  [[gnu::always_inline]] void put(std::uint64_t value, unsigned bits) {
    if (end_ - next_ < 8) [[unlikely]] {
      next_ = grow(*buffer_, next_);
      end_ = buffer_->data() + buffer_->size();
    }
    word_ |= value << filled_;
    filled_ += bits;
    std::memcpy(next_, &word_, sizeof word_);
    next_ += filled_ / 8;
    word_ >>= filled_ & ~7U;
    filled_ %= 8;
  }
  // Drops any bits above the field.
  [[gnu::always_inline]] void put_wide(Uint128 value, unsigned bits) {
    for (unsigned part = 0; bits > 0; bits -= part, value >>= part) {
      part = std::min(bits, max_field_bits);
      put(static_cast<std::uint64_t>(value) & low_mask(part), part);
    }
  }
  [[gnu::always_inline]] void put_rice(std::uint64_t value, unsigned parameter) {
    const std::uint64_t zeros = value >> parameter;
    if (zeros < rice_escape_zeros) [[likely]]
      return put(((value & low_mask(parameter)) * 2 + 1) << zeros, zeros + 1 + parameter);
    const unsigned width = std::bit_width(value);
    put(std::uint64_t{width - 1} << rice_escape_zeros, rice_escape_zeros + rice_width_bits);
    put_wide(value, width);
  }
  [[gnu::always_inline]] void put(std::uint64_t value, RiceScale& scale) {
    put_rice(value, scale.parameter());
    scale.add(value);
  }

  // All that was written, padded with zeros to a whole byte.
  ByteView bytes() const { return {buffer_->data(), next_ + (filled_ > 0 ? 1 : 0)}; }

 private:
  [[gnu::noinline]] static std::uint8_t* grow(Bytes& buffer, const std::uint8_t* next) {
    const auto used = static_cast<std::size_t>(next - buffer.data());
    buffer.resize(2 * used + 64);
    return buffer.data() + used;
  }

  Bytes* buffer_;
  std::uint8_t* next_;
  std::uint8_t* end_;
  std::uint64_t word_ = 0;
  unsigned filled_ = 0;
};

// Takes any input. Past its end it reads zeros, so check() in any loop whose length the input gives.
class CodeReader {
 public:
  explicit CodeReader(ByteView in) : in_(in) {}

  // At most max_field_bits.
  [[gnu::always_inline]] std::uint64_t get(unsigned bits) {
    const std::uint64_t value = peek() & low_mask(bits);
    position_ += bits;
    return value;
  }
  [[gnu::always_inline]] Uint128 get_wide(unsigned bits) {
    Uint128 value = 0;
    for (unsigned done = 0; done < bits; done += max_field_bits)
      value |= Uint128{get(std::min(bits - done, max_field_bits))} << done;
    return value;
  }
  [[gnu::always_inline]] std::uint64_t get_rice(unsigned parameter) {
    const std::uint64_t word = peek();
    const unsigned zeros = std::countr_zero(word | std::uint64_t{1} << rice_escape_zeros);
    if (zeros < rice_escape_zeros) [[likely]] {
      position_ += zeros + 1 + parameter;
      return std::uint64_t{zeros} << parameter | (word >> (zeros + 1) & low_mask(parameter));
    }
    position_ += rice_escape_zeros;
    return static_cast<std::uint64_t>(get_wide(get(rice_width_bits) + 1));
  }
  [[gnu::always_inline]] std::uint64_t get(RiceScale& scale) {
    const std::uint64_t value = get_rice(scale.parameter());
    scale.add(value);
    return value;
  }

  void skip(std::size_t bits) { position_ += bits; }

  std::size_t bytes_read() const { return whole_bytes(position_); }
  // Throws MalformedInput if more was read than there is.
  void check() const { require_format(bytes_read() <= in_.size(), "the input ends early"); }

 private:
  [[gnu::always_inline]] std::uint64_t peek() const {
    const std::size_t offset = position_ / 8;
    std::uint64_t word = 0;
    if (offset + sizeof word <= in_.size()) [[likely]] {
      std::memcpy(&word, in_.data() + offset, sizeof word);
    } else {
      for (std::size_t byte = in_.size(); byte > offset; --byte) word = word << 8 | in_[byte - 1];
    }
    return word >> position_ % 8;
  }

  ByteView in_;
  std::size_t position_ = 0;  // In bits.
};

}  // namespace grove
