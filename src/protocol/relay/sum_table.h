#pragma once

#include <span>
#include <vector>

#include "model/moments/partial.h"

namespace grove {

// Exact running sums of records, with their extremes and bands. The rounds of one series lie in neighbouring
// cells. A cell takes 20 bytes until some sum in the table passes 64 bits.
class SumTable {
 public:
  static constexpr std::size_t cell_bytes = 20;

  // Where some rounds of a cover are: those of its series i begin at the cell first_cells[i] + offset.
  struct Place {
    std::span<const std::uint32_t> first_cells;
    std::size_t offset = 0;

    std::size_t of(std::size_t series) const { return first_cells[series] + offset; }
  };

  bool empty() const { return cells_.empty(); }
  std::size_t cell_count() const { return cells_.size(); }
  void ensure_cells(std::size_t count);
  // It keeps its memory.
  void clear();

  void add(const Partial& partial, RoundRange some_of_its_rounds, Place place);
  // Fills a partial that has its rounds and cover, and leaves those cells at 0.
  void take(Partial& partial, Place place);
  bool has_reading(std::size_t first_cell, std::size_t count) const;

  std::size_t size_bytes() const {
    return cells_.capacity() * cell_bytes + carries_.capacity() * sizeof(Carries) +
           extremes_.capacity() * sizeof(Extremes) + bands_.size_bytes();
  }

 private:
  struct [[gnu::packed]] Cell {
    std::uint64_t sum = 0;
    std::uint64_t sum_squares = 0;
    std::uint32_t count = 0;
  };
  static_assert(sizeof(Cell) == cell_bytes);
  // The upper halves of a cell's sums.
  struct Carries {
    std::uint64_t sum = 0;
    std::uint64_t sum_squares = 0;
  };

  void add_wide(std::size_t cell, const Record& record);
  void add_records(const Partial& partial, RoundRange rounds, Place place);
  void take_records(Partial& partial, Place place);

  std::vector<Cell> cells_;
  // These take no room until the first are needed.
  std::vector<Carries> carries_;
  std::vector<Extremes> extremes_;
  BandTable bands_;
};

}  // namespace grove
