#include "results/totals_codec.h"

#include <array>
#include <bit>
#include <cstring>

namespace grove {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t field_count = 4;
constexpr std::size_t widest = sizeof(Uint128);
constexpr std::array<std::size_t, field_count> max_widths = {8, 16, 16, 8};

std::array<Uint128, field_count> fields_of(const Totals& totals) {
  return {totals.count, totals.sum, totals.sum_squares, totals.sum_squares_carry};
}

std::size_t bytes_for(Uint128 value) {
  std::size_t bytes = 0;
  for (; value != 0; value >>= 8) ++bytes;
  return bytes;
}

}  // namespace

void encode_totals(std::span<const Totals> totals, Bytes& out) {
  // A count takes at least a byte, so that the size of the input bounds the number of cells.
  std::array<Uint128, field_count> used_bits = {1};
  for (const Totals& cell : totals) {
    const auto fields = fields_of(cell);
    for (std::size_t i = 0; i < field_count; ++i) used_bits[i] |= fields[i];
  }
  ByteWriter writer(out);
  writer.number(totals.size());
  std::array<std::size_t, field_count> widths{};
  std::size_t cell_bytes = 0;
  for (std::size_t i = 0; i < field_count; ++i) {
    widths[i] = bytes_for(used_bits[i]);
    writer.number(widths[i]);
    cell_bytes += widths[i];
  }
  const std::size_t start = out.size();
  // Whole words are stored and then overwritten, which is much faster than copies of varying size.
  out.resize(start + totals.size() * cell_bytes + widest);
  std::uint8_t* at = out.data() + start;
  for (const Totals& cell : totals) {
    const auto fields = fields_of(cell);
    for (std::size_t i = 0; i < field_count; ++i) {
      std::memcpy(at, &fields[i], widest);
      at += widths[i];
    }
  }
  out.resize(out.size() - widest);
}

void decode_totals(ByteReader& in, std::vector<Totals>& totals) {
  const std::size_t cell_count = in.count();
  std::array<std::size_t, field_count> widths{};
  std::array<Uint128, field_count> masks{};
  std::size_t cell_bytes = 0;
  for (std::size_t i = 0; i < field_count; ++i) {
    widths[i] = in.number<std::size_t>(max_widths[i]);
    masks[i] = widths[i] == widest ? ~Uint128{0} : (Uint128{1} << (8 * widths[i])) - 1;
    cell_bytes += widths[i];
  }
  const ByteView packed = in.raw(cell_count * cell_bytes);
  totals.resize(cell_count);
  std::size_t at = 0;
  const auto take = [&](std::size_t field) {
    Uint128 value = 0;
    if (at + widest <= packed.size()) [[likely]] {
      std::memcpy(&value, packed.data() + at, widest);
    } else {
      for (std::size_t i = packed.size(); i > at; --i) value = value << 8 | packed[i - 1];
    }
    at += widths[field];
    return value & masks[field];
  };
  for (Totals& cell : totals) {
    cell.count = static_cast<std::uint64_t>(take(0));
    cell.sum = take(1);
    cell.sum_squares = take(2);
    cell.sum_squares_carry = static_cast<std::uint64_t>(take(3));
  }
}

}  // namespace grove
