#pragma once

#include <array>
#include <vector>

#include "base/units.h"

namespace grove {

// Remembers the longest turn of an event loop in each of the last seconds. A turn belongs to the second in
// which it ended.
class TurnTimes {
 public:
  static constexpr std::size_t seconds_kept = 20;

  void note(Micros began, Micros ended);
  // The second of `now` comes first.
  std::vector<Micros> longest_by_second(Micros now) const;

 private:
  struct Slot {
    Micros number = 0;  // Of the second.
    Micros longest = 0;
  };

  std::array<Slot, seconds_kept> slots_{};
};

}  // namespace grove
