#pragma once

#include <vector>

#include "protocol/wire/messages.h"

namespace grove {

// Which tree carries each round. Every node computes the same, so siblings always meet.
//
// The trees own arcs of a circle in proportion to their shares, and each round steps forward on it. So every
// tree gets one run of rounds in each lap, and all runs take their links equally long. A lap is a little
// shorter than a block. Its length is irrational, so that readings which come in every nth round are shared
// out like any others.
class Schedule {
 public:
  static constexpr std::uint32_t max_turns = 1024;

  // Throws MalformedInput.
  explicit Schedule(const Orders& orders);

  // Nodes that disagree about this for a moment only fail to merge some rounds.
  void set_block_rounds(std::uint32_t rounds);

  std::uint32_t tree_of(Round round) const;
  // The end of the rounds from this one on that have its tree and its block.
  Round run_end(Round round) const;
  // The tree's first round at or after `round`.
  Round next_round_of(std::uint32_t tree, Round round) const;

 private:
  // The circle has 2^64 places, so that arithmetic on them wraps by itself.
  using Place = std::uint64_t;

  Place place_of(Round round) const { return round * step_; }
  Round steps_to(Place place, Round round) const;

  std::uint32_t block_rounds_ = 1;
  Place step_ = 0;
  std::vector<Place> arc_starts_;  // By tree. The first is 0.
};

}  // namespace grove
