#pragma once

#include <algorithm>
#include <vector>

#include "base/codec.h"
#include "model/moments/source_sensor.h"

namespace grove::format_9 {

// The value that one sensor repeats in each round, as runs of rounds.
class RepeatRuns {
 public:
  // It is no_reading if the round has none.
  std::uint64_t at(Round round) const;
  // Replaces what these rounds had. With no_reading they have none.
  void set(RoundRange rounds, std::uint64_t steps);
  void forget_below(Round round) { set({0, round}, no_reading); }

  // Calls visit(RoundRange, steps) for the part of each run that is within these rounds, in order.
  template <class Visit>
  void for_each(RoundRange rounds, Visit visit) const {
    if (rounds.empty()) return;
    for (auto run = ending_after(rounds.first); run != runs_.end() && run->first < rounds.end; ++run)
      visit(RoundRange{std::max(run->first, rounds.first), std::min(run->end, rounds.end)}, run->steps);
  }
  // The shortest range that has each of these rounds whose value is another.
  RoundRange differing(RoundRange rounds, std::uint64_t steps) const;

  bool empty() const { return runs_.empty(); }
  std::size_t size() const { return runs_.size(); }
  Round end() const { return runs_.empty() ? 0 : runs_.back().end; }
  // The end of the first so many runs. Requires from 1 to size().
  Round end_of_first(std::size_t count) const { return runs_[count - 1].end; }

 private:
  struct Run {
    Round end = 0;
    Round first = 0;
    std::uint64_t steps = 0;

    GROVE_FIELDS(end, first, steps)
  };

  std::vector<Run>::const_iterator ending_after(Round round) const {
    return std::ranges::upper_bound(runs_, round, {}, &Run::end);
  }

  std::vector<Run> runs_;  // In order. They do not overlap, and those that touch differ.

  friend void encode(ByteWriter& out, const RepeatRuns& runs) { encode(out, runs.runs_); }
  friend void decode(ByteReader& in, RepeatRuns& runs);
};

}  // namespace grove::format_9
