#pragma once

#include "base/units.h"

namespace grove {

// Decides when a source whose buffer has filled takes rounds again. A round costs the links nearly as much
// with some sources as with all, so under lasting overload all should refuse the same rounds. They do if
// each waits until its buffer is empty and credit has reached the present: credit moves for all at once.
class Shedder {
 public:
  bool refuses(bool buffer_is_full, bool is_in_step, Round window) {
    // After an outage the buffer drains faster than rounds come, and there is no need to lose any more.
    const bool is_gaining = drained_ > refused_ + 2 * window;
    if (is_in_step || is_gaining) *this = {};
    shedding_ |= buffer_is_full;
    if (drained_ > 0) ++refused_;
    return shedding_;
  }

  void on_settled(Round rounds) {
    if (shedding_) drained_ += rounds;
  }

 private:
  bool shedding_ = false;
  Round drained_ = 0;
  Round refused_ = 0;  // Since the buffer began to drain.
};

}  // namespace grove
