#pragma once

#include "base/units.h"

namespace grove {

// Decides when a source whose buffer has filled takes rounds again. A round costs the links nearly as much
// with some sources as with all, so under lasting overload all should refuse the same rounds. They do if
// each waits until its buffer is empty and credit is near the present: credit leaps there for all at once,
// when the last buffer has drained.
class Shedder {
 public:
  struct Standing {
    bool buffer_is_full = false;
    bool buffer_is_empty = false;
    Round past_credit = 0;  // How far the round on offer is.
    Round window = 0;
  };

  bool refuses(const Standing& now) {
    // After an outage the buffer drains faster than rounds come, and there is no need to lose any more.
    const bool is_gaining = drained_ > refused_ + 2 * now.window;
    // A source that is still draining holds credit a whole buffer back. If it is far larger than ours, or
    // nothing commits, we wait only as long again as our own took.
    const bool is_in_step = now.past_credit <= drained_ / 2 || waited_ >= refused_;
    if (is_gaining || (now.buffer_is_empty && is_in_step)) *this = {};
    shedding_ |= now.buffer_is_full;
    if (drained_ > 0) ++(now.buffer_is_empty ? waited_ : refused_);
    return shedding_;
  }

  void on_settled(Round rounds) {
    if (shedding_) drained_ += rounds;
  }

 private:
  bool shedding_ = false;
  Round drained_ = 0;
  Round refused_ = 0;  // While the buffer drained.
  Round waited_ = 0;   // Refused since it has been empty.
};

}  // namespace grove
