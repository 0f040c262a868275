#pragma once

#include <vector>

#include "protocol/wire/messages.h"

namespace grove {

// Which tree carries each block of rounds. Every node computes the same, so siblings always meet.
class Schedule {
 public:
  static constexpr std::uint32_t max_turns = 1024;

  // Turns are spread evenly, so any window of rounds is shared fairly. Throws MalformedInput.
  explicit Schedule(const Orders& orders);

  std::uint32_t tree_of(Round round) const {
    return tree_by_turn_[round / block_rounds_ % tree_by_turn_.size()];
  }
  RoundRange block_of(Round round) const {
    const Round first = round - round % block_rounds_;
    return {first, first + block_rounds_};
  }
  // The tree's first round at or after `round`.
  Round next_round_of(std::uint32_t tree, Round round) const;

 private:
  std::uint32_t block_rounds_;
  std::vector<std::uint8_t> tree_by_turn_;
  std::vector<std::vector<std::uint16_t>> turns_by_tree_;
};

}  // namespace grove
