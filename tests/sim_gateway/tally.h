#pragma once

#include <cstdint>

namespace grove::sim {

// What seeds must reach, or else they would pass without having tried it.
enum class Sight : std::uint8_t {
  courier,
  lost_puback,
  redelivery,
  takeover,
  lost_machine,
  old_disk,
  heir,
  unread_backlog,
  retirement,
  kept_copy,
  undelivered,
  restore,
  dated_edit_again,
  undated_edit_again,
  move,
  merge,
  split,
  renumbering,
  repeat,
  direct_reading,
  wave,
  supplement,
  long_fault,
  full_disk,
  serving_reserve,
  first_of_other_runs = lost_puback,
  last = serving_reserve,
  last_of_plain_runs = supplement
};

// Thread-safe.
void tally(Sight sight, std::uint64_t count = 1);
// Prints the counts of all seeds so far. False if one from `first` to `last` is 0.
bool print_tallies(Sight first, Sight last);

}  // namespace grove::sim
