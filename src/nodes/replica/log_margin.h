#pragma once

#include <algorithm>
#include <deque>

#include "base/units.h"

namespace grove {

// The log keeps flushed entries a little longer, so that a peer that was briefly away needs no blocks.
class LogMargin {
 public:
  // `retention` is 0 if rounds are kept for ever.
  static Micros length(Micros retention) { return retention == 0 ? longest : std::min(retention, longest); }

  // The last entry that has been flushed for that long.
  LogIndex advance(LogIndex flushed, Micros now, Micros retention) {
    if (flushed != (flushes_.empty() ? droppable_ : flushes_.back().index))
      flushes_.push_back({flushed, now});
    for (; !flushes_.empty() && now - flushes_.front().seen_at >= length(retention); flushes_.pop_front())
      droppable_ = flushes_.front().index;
    return droppable_;
  }

 private:
  static constexpr Micros longest = 60 * second;

  struct Flush {
    LogIndex index = 0;
    Micros seen_at = 0;
  };

  std::deque<Flush> flushes_;
  LogIndex droppable_ = 0;
};

}  // namespace grove
