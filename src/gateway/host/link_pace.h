#pragma once

#include <algorithm>
#include <cstddef>

#include "base/units.h"

namespace grove::gateway {

// Says how often each link may pass rounds. Normally a row leaves as soon as it is due. But each frame costs
// two system calls and a change in the journal, so a gateway with hundreds of segments could spend all of its
// processors on small frames while its senders wait. While the processors are nearly full, the links
// therefore take turns at a common beat, and each frame carries more rows. It does no I/O.
class LinkPace {
 public:
  // All links together then take 2,000 turns a second, so a gateway with few segments hardly changes.
  static constexpr Micros gap_per_link = 500;
  // Far below the wait for a verdict that would pass for a full link.
  static constexpr Micros longest_gap = 250 * millisecond;

  // `use` is the share of its processors that the process has taken since the last call.
  void note_use(double use) {
    if (use > full_use) level_ = std::min(level_ + (use > saturated_use ? 2 : 1), highest_level);
    easy_count_ = use < easy_use ? std::min(easy_count_ + 1, easy_count_to_relax) : 0;
    if (easy_count_ == easy_count_to_relax) level_ = std::max(level_ - 1, 0);
  }
  // When a link that takes a turn now may take its next.
  Micros next_turn(std::size_t link_count, Micros now) const {
    const Micros gap =
        std::min(static_cast<Micros>(link_count) * gap_per_link, longest_gap) >> (highest_level - level_);
    return level_ == 0 || gap == 0 ? now : now - now % gap + gap;
  }

 private:
  static constexpr double saturated_use = 0.9;
  static constexpr double full_use = 0.7;
  static constexpr double easy_use = 0.5;
  // One slow sync makes the senders pause too, which is no sign that their load has fallen.
  static constexpr int easy_count_to_relax = 5;
  static constexpr int highest_level = 4;

  int level_ = 0;       // Each level doubles the gap.
  int easy_count_ = 0;  // Of the last measurements, in a row.
};

}  // namespace grove::gateway
