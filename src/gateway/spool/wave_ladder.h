#pragma once

#include <algorithm>
#include <bit>

#include "base/units.h"

namespace grove::gateway {

// The shifts that late readings may take. They follow from the length of a round alone, so all gateways have
// the same, and their waves merge. A reading waits for at most the gap below its rung: a second while it is
// up to 16 s late, or 64 s with few rounds a second, and up to 16 s beyond that. journal/waves.md compares
// this with rungs that double.
class WaveLadder {
 public:
  static constexpr Round fine_seconds = 16;
  // So few rounds leave room for a wave of each second that a logger of a minute flushes.
  static constexpr Round few_rounds_per_second = 2;
  static constexpr Round fine_seconds_of_few_rounds = 64;
  static constexpr Round highest_seconds = 1024;

  // It serves readings that are more than `below` and at most `shift` rows behind.
  struct Rung {
    Round shift = 0;
    Round below = 0;
  };

  // With rounds of over a second, late readings are few and the next row is far, so there are no rungs.
  explicit WaveLadder(Micros period) : per_second_(period > second ? 0 : (second + period / 2) / period) {}

  Round rounds_per_second() const { return per_second_; }
  Round highest_fine() const {
    return (per_second_ <= few_rounds_per_second ? fine_seconds_of_few_rounds : fine_seconds) * per_second_;
  }
  Round highest() const { return highest_seconds * per_second_; }

  // For a sender that only just missed its rows. It is 0 for any other.
  Round short_shift_for(Round behind) const {
    for (const Round shift : {std::max<Round>(per_second_ / 16, 1), per_second_ / 4}) {
      if (behind <= shift) return shift;
    }
    return 0;
  }
  // Requires 0 < behind <= highest().
  Rung rung_for(Round behind) const {
    const Round seconds_below = (behind - 1) / per_second_;
    const Round gap =
        behind <= highest_fine() ? 1 : std::min(std::bit_floor(seconds_below) / 4, fine_seconds);
    const Round below = seconds_below / gap * gap;
    return {(below + gap) * per_second_, below * per_second_};
  }

 private:
  Round per_second_;
};

}  // namespace grove::gateway
