#include "store/packed_run.h"

#include <numeric>

namespace grove::store {
namespace {

constexpr std::size_t word_bytes = sizeof(std::uint64_t);

// Takes 0 to 16 bytes.
Uint128 load_wide_number(const std::uint8_t* place, std::size_t bytes) {
  if (bytes <= word_bytes) return load_number(place, bytes);
  return Uint128{load_number(place + word_bytes, bytes - word_bytes)} << 64 | load_number(place, word_bytes);
}

Extremes load_extremes(const std::uint8_t* place, std::size_t bytes) {
  const std::uint64_t sensors = load_number(place + 2 * bytes, word_bytes);
  return {load_number(place, bytes), load_number(place + bytes, bytes), static_cast<SensorId>(sensors),
          static_cast<SensorId>(sensors >> 32)};
}

void add_sums(const std::uint8_t* place, Packing packing, std::size_t cells, Sums* out, std::size_t stride) {
  const std::size_t bytes = packing.bytes_of_sums();
  with_sums_loader(packing, [&](auto load) {
    if (stride != 0) {
      for (std::size_t i = 0; i < cells; ++i) out[i * stride] += load(place + i * bytes);
      return;
    }
    decltype(load(place)) total;
    for (std::size_t i = 0; i < cells; ++i) total += load(place + i * bytes);
    *out += total;
  });
}

}  // namespace

Packing Packing::of(const Cell& cell) {
  const Sums& sums = cell.sums;
  Packing packing;
  packing.count_bytes = bytes_to_hold(sums.count);
  packing.sum_bytes = bytes_to_hold(sums.sum);
  packing.squares_bytes =
      sums.sum_squares_carry == 0 ? bytes_to_hold(sums.sum_squares) : sizeof(Uint128) + word_bytes;
  if (!cell.extremes.empty()) packing.extreme_bytes = bytes_to_hold(cell.extremes.min | cell.extremes.max);
  packing.band_bytes =
      bytes_to_hold(std::accumulate(cell.bands.begin(), cell.bands.end(), std::uint64_t{0}, std::bit_or()));
  packing.band_count = cell.bands.size();
  return packing;
}

void put_repeated(std::uint8_t* place, const Cell& cell, std::size_t rounds, Packing packing) {
  const bool has_carry = packing.squares_bytes > sizeof(Uint128);
  for (std::size_t i = 0; i < rounds; ++i) {
    put_number(place, cell.sums.count, packing.count_bytes);
    put_number(place, cell.sums.sum, packing.sum_bytes);
    put_number(place, cell.sums.sum_squares, has_carry ? sizeof(Uint128) : packing.squares_bytes);
    if (has_carry) put_number(place, cell.sums.sum_squares_carry, word_bytes);
  }
  for (std::size_t i = 0; i < rounds && packing.extreme_bytes != 0; ++i)
    put_extremes(place, cell.extremes, packing);
  for (std::size_t i = 0; i < rounds && packing.band_count != 0; ++i) {
    for (const std::uint64_t count : cell.bands) put_number(place, count, packing.band_bytes);
  }
}

Sums load_wide_sums(const std::uint8_t* place, Packing packing) {
  const std::uint8_t* const squares = place + packing.count_bytes + packing.sum_bytes;
  const bool has_carry = packing.squares_bytes > sizeof(Uint128);
  return {.sum = load_wide_number(place + packing.count_bytes, packing.sum_bytes),
          .sum_squares = load_wide_number(squares, has_carry ? sizeof(Uint128) : packing.squares_bytes),
          .sum_squares_carry = has_carry ? load_number(squares + sizeof(Uint128), word_bytes) : 0,
          .count = load_number(place, packing.count_bytes)};
}

void PackedRun::add_to(Cells& out, RoundRange part, std::size_t index, std::size_t stride) const {
  const std::size_t first = part.first - rounds.first;
  const std::size_t cells = is_subtotal ? 1 : part.size();
  add_sums(bytes + first * packing.bytes_of_sums(), packing, cells, &out.sums[index], stride);

  const std::uint8_t* section = bytes + cell_count() * packing.bytes_of_sums();
  if (const std::size_t each = packing.bytes_of_extremes(); each != 0) {
    if (out.extremes.empty()) out.extremes.resize(out.size());
    for (std::size_t i = 0; i < cells; ++i) {
      const Extremes extremes = load_extremes(section + (first + i) * each, packing.extreme_bytes);
      if (!extremes.empty()) out.extremes[index + i * stride].merge(extremes);
    }
    section += cell_count() * each;
  }

  if (packing.band_count == 0) return;
  out.make_room_for_bands(packing.band_count);
  const std::uint8_t* place = section + first * packing.bytes_of_bands();
  for (std::size_t i = 0; i < cells; ++i) {
    std::uint64_t* const counts = &out.bands[(index + i * stride) * out.band_count];
    for (std::size_t band = 0; band < packing.band_count; ++band, place += packing.band_bytes)
      counts[band] += load_number(place, packing.band_bytes);
  }
}

}  // namespace grove::store
