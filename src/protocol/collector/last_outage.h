#pragma once

#include <cstdint>
#include <utility>

#include "base/units.h"

namespace grove {

// The last time in which the log had no leader, by the times of its entries. No source is to blame for it.
class LastOutage {
 public:
  void on_entry(std::uint64_t term, Micros unix_time) {
    if (std::exchange(term_, term) != term && written_ != 0) {
      from_ = start_of_next();
      until_ = unix_time;
    }
    written_ = unix_time;
  }

  // Of an outage that follows the last entry.
  Micros start_of_next() const { return written_ - until_ > shortest_term ? written_ : from_; }
  // Whether the first entry of this term, which ends an outage, has yet to come.
  bool awaits(std::uint64_t term) const { return written_ != 0 && term_ < term; }
  Micros from() const { return from_; }
  Micros until() const { return until_; }

 private:
  // A shorter one may have ended before the sources found its leader.
  static constexpr Micros shortest_term = 10 * second;

  std::uint64_t term_ = 0;
  Micros written_ = 0;
  Micros from_ = 0;
  Micros until_ = 0;
};

}  // namespace grove
