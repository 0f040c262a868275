#pragma once

#include <vector>

#include "protocol/relay/sum_table.h"

namespace grove {

// Adds up one wave of a partial. It costs nothing for the series that have no readings in it.
class WaveSums {
 public:
  // The carrier has its rounds and its cover.
  void begin(const Partial& carrier, Round shift);
  // Adds what the piece has of the wave's rounds, from `first` on. Its sensors are among the carrier's there.
  void add(const Partial& piece, Round first = 0);
  // Appends the wave to the carrier's, if it has a reading.
  void finish(Partial& carrier);

 private:
  struct Column {
    SeriesId series = 0;
    std::uint32_t first_cell = 0;
  };

  void find_first_cells(const Cover& cover);

  Round shift_ = 0;
  RoundRange rounds_;
  std::vector<Column> columns_;  // In increasing order of series.
  std::vector<Column> merged_;   // Kept only for its memory.
  SumTable sums_;
  std::vector<std::uint32_t> first_cells_;
};

}  // namespace grove
