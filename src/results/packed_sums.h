#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"
#include "store/cells.h"

namespace grove {

// A table of sums in which each number takes only as many bytes as the largest of its kind needs. That is
// usually a fifth of a store::Table. The frames of /v1/sums have their cells in this form.
class PackedSums {
 public:
  // In bytes: of a cell's count, sum, sum of squares and carry.
  using Widths = std::array<std::size_t, 4>;

  // A count takes at least a byte, so that the size of a frame bounds the number of its cells.
  static constexpr Widths narrowest{1, 0, 0, 0};

  // The least that are no narrower than `widths` and hold these cells.
  static Widths widths_for(std::span<const store::Sums> cells, Widths widths = narrowest);
  static std::size_t cell_bytes(const Widths& widths) {
    return widths[0] + widths[1] + widths[2] + widths[3];
  }

  PackedSums(std::size_t rows, std::size_t columns, const Widths& widths);

  // Fills the next columns of every row. `cells` has them row by row, and they must fit the widths.
  void add_columns(std::span<const store::Sums> cells);

  const Widths& widths() const { return widths_; }
  std::size_t column_count() const { return columns_; }
  ByteView row(std::size_t index) const { return {&bytes_[index * stride_], columns_ * cell_bytes(widths_)}; }

 private:
  std::size_t rows_;
  std::size_t columns_;
  Widths widths_;
  std::size_t stride_;
  std::unique_ptr<std::uint8_t[]> bytes_;
  std::size_t filled_columns_ = 0;
};

}  // namespace grove
