#pragma once

#include <array>
#include <cstring>

#include "model/moments/bits.h"
#include "store/cells.h"

// How a tail holds the cells of one series in consecutive rounds: first the sums of each round, exactly as a
// partial has them, then the extremes of each, and then the bands of each. Every number takes whole bytes.
//
// Numbers are loaded and stored a whole word at a time. So they are stored in order, and `packing_slack`
// bytes that nobody else writes must follow the last.
namespace grove::store {

inline constexpr std::size_t max_run_rounds = 256;
inline constexpr std::size_t packing_slack = sizeof(Uint128);

// The bytes that each number of a cell takes.
struct Packing {
  std::uint32_t count_bytes : 4 = 0;
  std::uint32_t sum_bytes : 5 = 0;
  std::uint32_t squares_bytes : 5 = 0;  // The carry follows the 16th.
  std::uint32_t extreme_bytes : 4 = 0;  // 0 if there are no extremes.
  std::uint32_t band_bytes : 4 = 0;
  std::uint32_t band_count : 9 = 0;
  std::uint32_t unused : 1 = 0;  // With it, storing a Packing need not read what was there.

  // The tightest that holds the cell.
  static Packing of(const Cell& cell);

  std::size_t bytes_of_sums() const { return count_bytes + sum_bytes + squares_bytes; }
  std::size_t bytes_of_extremes() const {
    return extreme_bytes == 0 ? 0 : 2 * (extreme_bytes + sizeof(SensorId));
  }
  std::size_t bytes_of_bands() const { return std::size_t{band_count} * band_bytes; }
  std::size_t bytes_of_cell() const { return bytes_of_sums() + bytes_of_extremes() + bytes_of_bands(); }
};

// At least 1.
inline unsigned bytes_to_hold(Uint128 value) { return whole_bytes(bits_to_hold(value)); }

template <class Number>
void put_number(std::uint8_t*& place, Number number, std::size_t bytes) {
  std::memcpy(place, &number, sizeof number);
  place += bytes;
}

inline void put_extremes(std::uint8_t*& place, const Extremes& extremes, Packing packing) {
  put_number(place, extremes.min, packing.extreme_bytes);
  put_number(place, extremes.max, packing.extreme_bytes);
  put_number(place, extremes.min_sensor, sizeof(SensorId));
  put_number(place, extremes.max_sensor, sizeof(SensorId));
}

// Writes a run that has this cell in each of so many rounds.
void put_repeated(std::uint8_t* place, const Cell& cell, std::size_t rounds, Packing packing);

// Takes 0 to 8 bytes.
inline std::uint64_t load_number(const std::uint8_t* place, std::size_t bytes) {
  static constexpr std::array<std::uint64_t, 9> masks{
      0, 0xff, 0xffff, 0xff'ffff, 0xffff'ffff, 0xff'ffff'ffff, 0xffff'ffff'ffff, 0xff'ffff'ffff'ffff, ~0ULL};
  std::uint64_t word = 0;
  std::memcpy(&word, place, sizeof word);
  return word & masks[bytes];
}

// Sums whose numbers have at most 7 bytes, as nearly all do. A whole run of them adds up without a carry.
struct NarrowSums {
  static constexpr std::size_t max_bytes = 7;
  static_assert(max_run_rounds <= 1 << 8);

  std::uint64_t count = 0;
  std::uint64_t sum = 0;
  std::uint64_t sum_squares = 0;

  NarrowSums& operator+=(const NarrowSums& other) {
    count += other.count;
    sum += other.sum;
    sum_squares += other.sum_squares;
    return *this;
  }
  bool operator==(const NarrowSums&) const = default;
};

inline Sums& operator+=(Sums& sums, const NarrowSums& more) {
  sums.count += more.count;
  sums.sum += more.sum;
  sums.sum_squares += more.sum_squares;
  if (sums.sum_squares < more.sum_squares) [[unlikely]]
    ++sums.sum_squares_carry;
  return sums;
}

Sums load_wide_sums(const std::uint8_t* place, Packing packing);

// Calls use(load), where load(place) gives the Sums or the NarrowSums there. So a loop in `use` is compiled
// once for each.
template <class Use>
[[gnu::always_inline]] inline void with_sums_loader(Packing packing, Use use) {
  const std::size_t count = packing.count_bytes;
  const std::size_t sum = packing.sum_bytes;
  const std::size_t squares = packing.squares_bytes;
  if (std::max({count, sum, squares}) > NarrowSums::max_bytes) [[unlikely]]
    return use([=](const std::uint8_t* place) { return load_wide_sums(place, packing); });
  use([=](const std::uint8_t* place) {
    return NarrowSums{load_number(place, count), load_number(place + count, sum),
                      load_number(place + count + sum, squares)};
  });
}

// A view of such a run. Its first and last round each have a reading. A round without one has a count of 0.
struct PackedRun {
  RoundRange rounds;
  const std::uint8_t* bytes = nullptr;
  Packing packing;
  bool is_subtotal = false;  // Then it has only one cell, which is the sum of other runs in these rounds.

  std::size_t cell_count() const { return is_subtotal ? 1 : rounds.size(); }
  // Not for a subtotal.
  bool has_reading(Round round) const {
    return load_number(bytes + (round - rounds.first) * packing.bytes_of_sums(), packing.count_bytes) != 0;
  }
  // Adds the cells of some of its rounds to those at `index`, `index + stride` and so on. A stride of 0 adds
  // them all to one. A subtotal can only be added as a whole.
  void add_to(Cells& out, RoundRange part, std::size_t index, std::size_t stride) const;
};

}  // namespace grove::store
