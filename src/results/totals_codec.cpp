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
// Added to the first width if extremes follow the cells.
constexpr std::size_t extremes_follow = 32;

std::array<Uint128, field_count> fields_of(const Sums& totals) {
  return {totals.count, totals.sum, totals.sum_squares, totals.sum_squares_carry};
}

std::size_t bytes_for(Uint128 value) {
  std::size_t bytes = 0;
  for (; value != 0; value >>= 8) ++bytes;
  return bytes;
}

template <class Cell>
void encode_cells(std::span<const Cell> totals, bool has_extremes, Bytes& out) {
  // A count takes at least a byte, so that the size of the input bounds the number of cells.
  std::array<Uint128, field_count> used_bits = {1};
  for (const Sums& cell : totals) {
    const auto fields = fields_of(cell);
    for (std::size_t i = 0; i < field_count; ++i) used_bits[i] |= fields[i];
  }
  ByteWriter writer(out);
  writer.number(totals.size());
  std::array<std::size_t, field_count> widths{};
  std::size_t cell_bytes = 0;
  for (std::size_t i = 0; i < field_count; ++i) {
    widths[i] = bytes_for(used_bits[i]);
    writer.number(widths[i] + (i == 0 && has_extremes ? extremes_follow : 0));
    cell_bytes += widths[i];
  }
  const std::size_t start = out.size();
  // Whole words are stored and then overwritten, which is much faster than copies of varying size.
  out.resize(start + totals.size() * cell_bytes + widest);
  std::uint8_t* at = out.data() + start;
  for (const Sums& cell : totals) {
    const auto fields = fields_of(cell);
    for (std::size_t i = 0; i < field_count; ++i) {
      std::memcpy(at, &fields[i], widest);
      at += widths[i];
    }
  }
  out.resize(out.size() - widest);
}

// Returns whether extremes follow.
template <class Cell>
bool decode_cells(ByteReader& in, std::vector<Cell>& totals) {
  const std::size_t cell_count = in.count();
  std::array<std::size_t, field_count> widths{};
  std::array<Uint128, field_count> masks{};
  std::size_t cell_bytes = 0;
  for (std::size_t& width : widths) width = in.number<std::size_t>();
  const bool has_extremes = widths[0] >= extremes_follow;
  widths[0] -= has_extremes ? extremes_follow : 0;
  for (std::size_t i = 0; i < field_count; ++i) {
    require_format(widths[i] <= max_widths[i], "a field of totals is too wide");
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
  for (Sums& cell : totals) {
    cell.count = static_cast<std::uint64_t>(take(0));
    cell.sum = take(1);
    cell.sum_squares = take(2);
    cell.sum_squares_carry = static_cast<std::uint64_t>(take(3));
  }
  return has_extremes;
}

}  // namespace

void encode_sums(std::span<const Sums> sums, Bytes& out) { encode_cells(sums, false, out); }

void decode_sums(ByteReader& in, std::vector<Sums>& sums) {
  require_format(!decode_cells(in, sums), "extremes where only sums belong");
}

void encode_totals(std::span<const Totals> totals, Bytes& out) {
  const auto filled =
      std::ranges::count_if(totals, [](const Totals& cell) { return !cell.extremes.empty(); });
  encode_cells(totals, filled != 0, out);
  if (filled == 0) return;
  ByteWriter writer(out);
  writer.number(filled);
  for (std::uint64_t series = 0; series < totals.size(); ++series) {
    const Extremes& extremes = totals[series].extremes;
    if (extremes.empty()) continue;
    for (const std::uint64_t field : {series, extremes.min, extremes.max}) writer.number(field);
    for (const SensorId sensor : {extremes.min_sensor, extremes.max_sensor}) writer.number(sensor);
  }
}

void decode_totals(ByteReader& in, std::vector<Totals>& totals) {
  totals.clear();
  if (!decode_cells(in, totals)) return;
  for (std::size_t left = in.count(); left > 0; --left) {
    const std::uint64_t series = in.number();
    require_format(series < totals.size(), "extremes of a series that is not there");
    totals[series].extremes = {in.number(), in.number(), in.number<SensorId>(), in.number<SensorId>()};
  }
}

}  // namespace grove
