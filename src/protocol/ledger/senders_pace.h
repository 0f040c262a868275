#pragma once

#include "base/codec.h"
#include "base/round_clock.h"

namespace grove {

// Whether senders go by the clock. They do not say, but those of a replay or an import cannot keep step with
// it.
class SendersPace {
 public:
  static constexpr Micros proof_time = 10 * second;

  bool follows_clock() const { return follows_clock_; }

  // Call it whenever the newest round has risen, with the end of that.
  void observe(Round present, RoundClock clock, Micros unix_time) {
    const bool is_in_step =
        clock.round_at(unix_time - second) <= present && present <= clock.round_at(unix_time + second) + 1;
    if (!is_in_step || in_step_since_ == 0) in_step_since_ = is_in_step ? unix_time : 0;
    follows_clock_ |= is_in_step && unix_time - in_step_since_ >= proof_time;
  }

  GROVE_FIELDS(in_step_since_, follows_clock_)

 private:
  Micros in_step_since_ = 0;
  bool follows_clock_ = false;
};

}  // namespace grove
