#include "io/net/turn_times.h"

#include <algorithm>

namespace grove {

void TurnTimes::note(Micros began, Micros ended) {
  const Micros number = ended / second;
  Slot& slot = slots_[number % seconds_kept];
  slot = {number, std::max(slot.number == number ? slot.longest : 0, ended - began)};
}

std::vector<Micros> TurnTimes::longest_by_second(Micros now) const {
  std::vector<Micros> longest(seconds_kept);
  for (const Slot& slot : slots_) {
    const auto age = static_cast<std::size_t>(now / second - slot.number);
    if (age < seconds_kept) longest[age] = std::max(longest[age], slot.longest);
  }
  return longest;
}

}  // namespace grove
