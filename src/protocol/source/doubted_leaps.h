#pragma once

#include <deque>
#include <utility>

#include "base/units.h"

namespace grove {

// Gaps that a source's program has not vouched for. However short, each goes to the collector in a Hello,
// which can say so: empty rounds that are sent one by one look like a replay's, and would become final.
class DoubtedLeaps {
 public:
  void leap_from(Round round) {
    stops_.push_back(round);
    in_doubt_ = true;
  }
  // A Hello has other news for the collector before this round.
  void stop_at(Round round) { stops_.push_back(round); }
  void doubt() { in_doubt_ = true; }
  // For all leaps so far. The source is about to go on with `round`.
  void vouch(Round round) {
    if (!std::exchange(in_doubt_, false)) return;
    stops_.clear();
    if (told_doubt_) stops_.push_back(round);
  }
  // No frame may reach this round before a Hello has gone.
  Round stop() const { return stops_.empty() ? no_round : stops_.front(); }
  // For a Hello that may skip up to `first_row`. Returns whether it is to say that a leap is in doubt.
  bool on_hello(Round first_row) {
    while (!stops_.empty() && stops_.front() <= first_row) stops_.pop_front();
    return told_doubt_ = in_doubt_;
  }

 private:
  std::deque<Round> stops_;
  bool in_doubt_ = false;
  bool told_doubt_ = false;
};

}  // namespace grove
