#pragma once

#include <map>
#include <optional>

#include "base/codec.h"
#include "model/moments/source_sensor.h"

namespace grove::old {

// The cells of one sensor that were given a repeat of a held value, and what each holds now.
class RepeatRuns {
 public:
  // Nothing for a cell that has had no repeat, and no_reading for one whose repeat was withdrawn.
  std::optional<std::uint64_t> at(Round round) const;
  void set(Round round, std::uint64_t steps);
  void erase(Round round);
  void forget_below(Round round);

  // The first cell from `round` on that has had a repeat, or no_round.
  Round first_from(Round round) const;
  Round end() const { return runs_.empty() ? 0 : runs_.rbegin()->second.end; }

  // Calls visit(RoundRange, steps).
  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& [first, run] : runs_) visit(RoundRange{first, run.end}, run.steps);
  }

  friend void decode(ByteReader& in, RepeatRuns& repeats);

 private:
  struct Run {
    Round end = 0;
    std::uint64_t steps = 0;
  };

  std::map<Round, Run> runs_;  // By first round. They do not overlap.
};

}  // namespace grove::old
