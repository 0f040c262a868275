#pragma once

#include <map>
#include <vector>

#include "model/moments/partial.h"

namespace grove {

// The waves that ride in one block of PendingRounds. Most series are in few of them, so they stay packed, as
// they came, until their rows leave.
class PendingWaves {
 public:
  void add(const Partial& partial);
  // At most what the waves of this row take, once they are merged under this cover.
  std::size_t bytes_in_row(Round row, const Cover& cover) const;
  // Merges those of the partial's rows into it, under its cover. None is held for an earlier row.
  void take(Partial& partial);

  std::size_t size_bytes() const { return size_bytes_; }

 private:
  struct Piece {
    Partial wave;
    Round taken_below = 0;  // A straggler may yet bring rows that this has left in.
  };

  std::map<Round, std::vector<Piece>> by_shift_;
  std::size_t size_bytes_ = 0;
};

}  // namespace grove
