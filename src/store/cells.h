#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/units.h"
#include "model/moments/extremes.h"

namespace grove::store {

// A round, a minute, an hour or the like, numbered within its level.
using Slot = Round;
using SlotRange = RoundRange;

// The top bits of an id name its family. Family 0 has the readings, families 1 and 2 marks, and 3 summaries.
inline constexpr unsigned family_shift = 30;
inline constexpr std::size_t family_count = 4;
constexpr SeriesId in_family(std::size_t family, SeriesId number) {
  return static_cast<SeriesId>(family << family_shift) | number;
}
constexpr std::size_t family_of(SeriesId series) { return series >> family_shift; }

// A series that the store keeps by itself: the count of all readings, which shows where there are any.
inline constexpr SeriesId all_series = std::numeric_limits<SeriesId>::max();
inline constexpr std::size_t max_bands = 256;

inline SlotRange intersection(SlotRange one, SlotRange other) {
  const Slot first = std::max(one.first, other.first);
  return {first, std::max(first, std::min(one.end, other.end))};
}

// The least range that holds both. Only the first may be empty.
inline SlotRange hull(SlotRange one, SlotRange other) {
  return one.empty() ? other : SlotRange{std::min(one.first, other.first), std::max(one.end, other.end)};
}

// Exact moments of any number of readings, in steps above their metric's minimum.
struct Sums {
  Uint128 sum = 0;
  Uint128 sum_squares = 0;
  std::uint64_t sum_squares_carry = 0;  // Multiples of 2^128.
  std::uint64_t count = 0;

  Sums& operator+=(const Sums& other) {
    sum += other.sum;
    const bool carries = __builtin_add_overflow(sum_squares, other.sum_squares, &sum_squares);
    sum_squares_carry += other.sum_squares_carry + (carries ? 1 : 0);
    count += other.count;
    return *this;
  }
  bool operator==(const Sums&) const = default;
};

// All that is kept of some readings. Cells add up in any order to the same result.
struct Cell {
  Sums sums;
  Extremes extremes;                     // Empty for a metric without them.
  std::span<const std::uint64_t> bands;  // The count in each. Those past the end are 0.
};

// An array of cells, in which extremes and bands take no room until a cell has them.
struct Cells {
  std::vector<Sums> sums;
  std::vector<Extremes> extremes;    // For each cell, or for none.
  std::vector<std::uint64_t> bands;  // `band_count` for each cell.
  std::size_t band_count = 0;

  std::size_t size() const { return sums.size(); }
  Cell operator[](std::size_t index) const {
    return {sums[index], extremes.empty() ? Extremes{} : extremes[index],
            std::span(bands).subspan(index * band_count, band_count)};
  }

  void clear();
  void resize(std::size_t size);
  void add(std::size_t index, const Cell& cell) {
    sums[index] += cell.sums;
    if (!cell.extremes.empty()) add_extremes(index, cell.extremes);
    if (!cell.bands.empty()) add_bands(index, cell.bands);
  }
  // Adds the cells `first` to `end` of `other` to the one at `index`.
  void add(std::size_t index, const Cells& other, std::size_t first, std::size_t end);
  // Makes `band_count` at least that.
  void make_room_for_bands(std::size_t count) {
    if (count > band_count) widen_bands(count);
  }

 private:
  void add_extremes(std::size_t index, const Extremes& more) {
    if (extremes.empty()) extremes.resize(size());
    extremes[index].merge(more);
  }
  void add_bands(std::size_t index, std::span<const std::uint64_t> more);
  void widen_bands(std::size_t count);
};

// Cells of one series, in rising order of slot. A slot without a reading has none.
struct Run {
  std::vector<Slot> slots;
  Cells cells;

  std::size_t size() const { return slots.size(); }
  bool empty() const { return slots.empty(); }
  std::size_t count_before(Slot slot) const { return std::ranges::lower_bound(slots, slot) - slots.begin(); }

  void clear();
  // The slot is the last one or a later one.
  void add(Slot slot, const Cell& cell);
  // Takes the cells `first` to `end` of `other`, which come after the last one.
  void append(const Run& other, std::size_t first, std::size_t end);
  // Adds all of `other`, in any slots. It takes as long as `other` and the cells here from its first slot on.
  void add(const Run& other);
};

}  // namespace grove::store
