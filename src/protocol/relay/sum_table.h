#pragma once

#include <utility>
#include <vector>

#include "model/moments/partial.h"

namespace grove {

// Exact running sums. A cell takes 20 bytes until some sum in the table passes 64 bits.
class SumTable {
 public:
  static constexpr std::size_t cell_bytes = 20;

  bool empty() const { return low_.empty(); }
  void ensure_cells(std::size_t count) {
    if (count > low_.size()) low_.resize(count);
    counts_.resize(low_.size());
    if (!high_.empty()) high_.resize(low_.size());
  }

  void add(std::size_t cell, const Record& record) {
    counts_[cell] += record.count;
    const Uint128 sum = record.sum + low_[cell].sum;
    const Uint128 sum_squares = record.sum_squares + low_[cell].sum_squares;
    low_[cell] = {static_cast<std::uint64_t>(sum), static_cast<std::uint64_t>(sum_squares)};
    if ((sum | sum_squares) >> 64 == 0) [[likely]]
      return;
    high_.resize(low_.size());
    high_[cell].sum += static_cast<std::uint64_t>(sum >> 64);
    high_[cell].sum_squares += static_cast<std::uint64_t>(sum_squares >> 64);
  }

  // Leaves the cell at 0.
  Record take(std::size_t cell) {
    const Words low = std::exchange(low_[cell], {});
    const Words high = high_.empty() ? Words{} : std::exchange(high_[cell], {});
    return {std::exchange(counts_[cell], 0), Uint128{high.sum} << 64 | low.sum,
            Uint128{high.sum_squares} << 64 | low.sum_squares};
  }

  // They take no room until the first are asked for.
  Extremes& extremes(std::size_t cell) {
    if (cell >= extremes_.size()) extremes_.resize(low_.size());
    return extremes_[cell];
  }

  std::span<std::uint32_t> band_counts(std::size_t cell, std::size_t bands) { return bands_.at(cell, bands); }

  std::size_t size_bytes() const {
    return low_.capacity() * cell_bytes + high_.capacity() * sizeof(Words) +
           extremes_.capacity() * sizeof(Extremes) + bands_.size_bytes();
  }

 private:
  struct Words {
    std::uint64_t sum = 0;
    std::uint64_t sum_squares = 0;
  };
  static_assert(sizeof(Words) + sizeof(std::uint32_t) == cell_bytes);

  std::vector<std::uint32_t> counts_;
  std::vector<Words> low_;
  std::vector<Words> high_;
  std::vector<Extremes> extremes_;
  BandTable bands_;
};

}  // namespace grove
