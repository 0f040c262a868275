#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace grove {

// One sensor's reading in one round, or 15 bits of a wider one. So all rows fit 16-bit vector lanes.
using Cell = std::int16_t;
inline constexpr unsigned cell_bits = 15;
inline constexpr Cell absent_cell = -1;

// The most cells that one vector holds.
inline constexpr std::size_t vector_cells = 32;

// An array that vector loops may read and write a little past the part in use. It never shrinks.
template <class T>
class Padded {
 public:
  // Keeps what it held.
  T* with_room(std::size_t count) {
    if (items_.size() < count + padding) items_.resize(count + padding);
    return items_.data();
  }
  T* data() { return items_.data(); }
  const T* data() const { return items_.data(); }

 private:
  static constexpr std::size_t padding = 2 * vector_cells;

  std::vector<T> items_;
};

}  // namespace grove
