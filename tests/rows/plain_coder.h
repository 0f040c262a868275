#pragma once

#include <bit>
#include <vector>

#include "protocol/rows/row_layout.h"

namespace grove::testing {

// The blocks of docs/dev/protocol.md, written one cell and one bit at a time, with nothing of the real coder.
class PlainCoder {
 public:
  explicit PlainCoder(const RowLayout& layout) {
    for (const unsigned bits : layout.column_bits()) columns_.push_back({.bits = bits});
  }

  Bytes encode_block(std::span<const Cell> cells) {
    const std::vector<Column> at_start = columns_;
    Bits prefixes;
    Bits suffixes;
    Bits plain;
    for (std::size_t cell = 0; cell < cells.size(); ++cell) {
      if (cells[cell] == absent_cell) continue;
      Column& column = columns_[cell % columns_.size()];
      const Column& start = at_start[cell % columns_.size()];
      const unsigned error = std::min(start.level_error, start.last_error);
      const unsigned order = std::bit_width(error / 32 + error / 128);
      const int value = cells[cell];
      const unsigned code = zigzag(value, start.level_error < start.last_error ? column.level : column.last);
      const unsigned excess = std::bit_width(code >> order);
      append(prefixes, 1U << excess, excess + 1);
      append(suffixes, code, excess == 0 ? order : order + excess - 1);
      append(plain, value, column.bits);
      column.learn(value);
    }
    const bool is_plain = bytes_of(plain).size() <= bytes_of(prefixes).size() + bytes_of(suffixes).size();
    const auto [form, presence] = presence_of(cells);
    Bytes block;
    block.reserve(1 + presence.size() + bytes_of(plain).size());
    block.push_back(form + (is_plain ? 4 : 0) + 8 * (cells.size() / columns_.size() - 1));
    ByteWriter out(block);
    out.raw(presence);
    if (!is_plain) out.raw(bytes_of(prefixes));
    out.raw(bytes_of(is_plain ? plain : suffixes));
    return block;
  }

 private:
  using Bits = std::vector<bool>;

  static int difference(int value, int guess) { return ((value - guess + 16384) & 32767) - 16384; }
  static unsigned zigzag(int value, int guess) {
    const int residual = difference(value, guess);
    return residual >= 0 ? 2 * residual : -2 * residual - 1;
  }

  struct Column {
    unsigned bits = 0;
    int last = 0;
    int level = 0;
    unsigned last_error = 0;
    unsigned level_error = 0;

    static unsigned blend(unsigned error, unsigned code) {
      return std::min(error - error / 16 + std::min(code, error + 16), 65535U);
    }
    void learn(int value) {
      last_error = blend(last_error, zigzag(value, last));
      level_error = blend(level_error, zigzag(value, level));
      level = (level + ((difference(value, level) + 2) >> 2)) & 32767;
      last = value;
    }
  };

  static void append(Bits& bits, unsigned value, unsigned length) {
    for (unsigned bit = 0; bit < length; ++bit) bits.push_back((value >> bit) % 2 == 1);
  }
  static Bytes bytes_of(const Bits& bits) {
    Bytes bytes((bits.size() + 7) / 8);
    for (std::size_t bit = 0; bit < bits.size(); ++bit) bytes[bit / 8] |= bits[bit] ? 1 << bit % 8 : 0;
    return bytes;
  }
  static Bytes list_of(const Bits& bits, bool listed) {
    Bytes list;
    ByteWriter out(list);
    out.number(std::ranges::count(bits, listed));
    std::size_t gap = 0;
    for (const bool bit : bits) {
      if (bit == listed) out.number(gap);
      gap = bit == listed ? 0 : gap + 1;
    }
    return list;
  }
  static std::pair<unsigned, Bytes> presence_of(std::span<const Cell> cells) {
    if (std::ranges::count(cells, absent_cell) == 0) return {0, {}};
    Bits present;
    for (const Cell cell : cells) present.push_back(cell != absent_cell);
    const std::vector<std::pair<unsigned, Bytes>> forms{
        {3, bytes_of(present)}, {1, list_of(present, false)}, {2, list_of(present, true)}};
    return std::ranges::min(forms, {}, [](const auto& form) { return form.second.size(); });
  }

  std::vector<Column> columns_;
};

}  // namespace grove::testing
