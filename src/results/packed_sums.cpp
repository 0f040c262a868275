#include "results/packed_sums.h"

#include "store/packed_run.h"

namespace grove {

using store::Sums;

PackedSums::Widths PackedSums::widths_for(std::span<const Sums> cells, Widths widths) {
  Sums used_bits;
  for (const Sums& cell : cells) {
    used_bits.sum |= cell.sum;
    used_bits.sum_squares |= cell.sum_squares;
    used_bits.sum_squares_carry |= cell.sum_squares_carry;
    used_bits.count |= cell.count;
  }
  const std::array<Uint128, 4> fields{used_bits.count, used_bits.sum, used_bits.sum_squares,
                                      used_bits.sum_squares_carry};
  for (std::size_t i = 0; i < fields.size(); ++i) {
    if (fields[i] != 0) widths[i] = std::max<std::size_t>(widths[i], store::bytes_to_hold(fields[i]));
  }
  return widths;
}

// Whole words are stored and then overwritten, which is much faster than copies of varying size. So each row
// is followed by some slack.
PackedSums::PackedSums(std::size_t rows, std::size_t columns, const Widths& widths)
    : rows_(rows),
      columns_(columns),
      widths_(widths),
      stride_(columns * cell_bytes(widths) + store::packing_slack),
      bytes_(std::make_unique_for_overwrite<std::uint8_t[]>(rows * stride_)) {}

void PackedSums::add_columns(std::span<const Sums> cells) {
  if (cells.empty()) return;
  const std::size_t columns = cells.size() / rows_;
  const auto [count_bytes, sum_bytes, squares_bytes, carry_bytes] = widths_;
  const bool fits_words = carry_bytes == 0 && std::max(sum_bytes, squares_bytes) <= sizeof(std::uint64_t);
  for (std::size_t row = 0; row < rows_; ++row) {
    std::uint8_t* place = &bytes_[row * stride_ + filled_columns_ * cell_bytes(widths_)];
    for (const Sums& cell : cells.subspan(row * columns, columns)) {
      store::put_number(place, cell.count, count_bytes);
      if (fits_words) [[likely]] {
        store::put_number(place, static_cast<std::uint64_t>(cell.sum), sum_bytes);
        store::put_number(place, static_cast<std::uint64_t>(cell.sum_squares), squares_bytes);
      } else {
        store::put_number(place, cell.sum, sum_bytes);
        store::put_number(place, cell.sum_squares, squares_bytes);
        store::put_number(place, cell.sum_squares_carry, carry_bytes);
      }
    }
  }
  filled_columns_ += columns;
}

}  // namespace grove
