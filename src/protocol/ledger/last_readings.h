#pragma once

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "base/units.h"

namespace grove {

// The last two rounds that have a reading. If a gap parts them, the last may be a mistyped number.
class LastReadings {
 public:
  // The end of the rounds that such a number leaves out of doubt, or no_round if no round is in doubt.
  // The clock vouches for the rounds before `timely_end`.
  Round undoubted_end(Round timely_end) const {
    return has_gap() && second_end_ > 0 && last_end_ > timely_end ? second_end_ : no_round;
  }

  // Looking for readings costs time, so ask this first.
  bool may_change_in(RoundRange rounds) const { return rounds.end > (has_gap() ? second_end_ : last_end_); }
  // Each of these rounds has a reading.
  void note(RoundRange rounds) {
    for (Round end = std::max(rounds.first + 1, rounds.end - 1); end <= rounds.end; ++end) {
      if (end > last_end_) second_end_ = std::exchange(last_end_, end);
      if (end < last_end_) second_end_ = std::max(second_end_, end);
    }
  }

  GROVE_FIELDS(second_end_, last_end_)

 private:
  bool has_gap() const { return last_end_ > second_end_ + 1; }

  Round second_end_ = 0;
  Round last_end_ = 0;
};

}  // namespace grove
