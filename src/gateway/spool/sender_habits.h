#pragma once

#include <algorithm>
#include <array>

#include "base/units.h"

namespace grove::gateway {

// How late a lease's senders deliver, which says when its rows should leave. All is in rounds: `ended` is the
// first round that has not ended.
//
// A prompt sender's readings all come within a quarter of a second. Rows wait for those, which saves a wave,
// unless some readings come before their round has ended: those are never held up. No row waits for a tardy
// sender: while there is one, rows leave by the clock even if they are empty, so that they keep step with
// other gateways' rows and merge with them.
class SenderHabits {
 public:
  void note_run(Round first, Round ended, Round per_second) {
    const Round lateness = ended - std::min(ended, first);
    if (lateness > per_second / 4) {
      tardy_until_ =
          std::max(tardy_until_, ended + std::min(3 * lateness + 30 * per_second, 300 * per_second));
      return;
    }
    if (ended >= recent_[0].until - std::min(recent_[0].until, memory_seconds * per_second))
      recent_ = {Delay{0, ended + 2 * memory_seconds * per_second}, recent_[0]};
    // Senders of one kind differ by a round or two, and their gateways' rows should still leave together.
    const Round usual = lateness > per_second / 16 ? per_second / 8 : 0;
    recent_[0].has_on_time |= lateness == 0;
    recent_[0].rounds = std::max({recent_[0].rounds, lateness, usual});
  }

  // How many rounds after its end a row should leave.
  Round patience(Round ended) const {
    Round longest = 0;
    for (const Delay& delay : recent_) {
      if (ended >= delay.until) continue;
      if (delay.has_on_time) return 0;
      longest = std::max(longest, delay.rounds);
    }
    return longest;
  }
  bool has_tardy_sender(Round ended) const { return ended < tardy_until_; }

 private:
  static constexpr Round memory_seconds = 2;

  struct Delay {
    Round rounds = 0;
    Round until = 0;
    bool has_on_time = false;
  };

  std::array<Delay, 2> recent_;  // The newer first.
  Round tardy_until_ = 0;
};

}  // namespace grove::gateway
