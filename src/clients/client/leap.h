#pragma once

#include <algorithm>

#include "base/units.h"
#include "model/moments/lease.h"

namespace grove {

// How far ahead of this machine's clock a reading's time may be.
inline constexpr Micros max_time_ahead = 600 * second;

// How far a reading may lie past both the present and its source's last round. Its sensor skips every round
// on the way. A replay may leave this many rounds out at any pace.
inline constexpr Round always_allowed_leap = 1000;

constexpr Round longest_leap(Micros round_period) {
  return std::max<Round>(always_allowed_leap, max_time_ahead / round_period);
}

// Tells the gaps of a replay from a leap to a reading that is far ahead. The rounds that a leap passes must
// not become final, or live readings would be late until the clock had passed them too.
class LeapJudge {
 public:
  explicit LeapJudge(Micros round_period)
      : credible_(max_credible_lead / round_period + 1), short_(max_time_ahead / round_period) {}

  bool is_leap(RoundRange gap, Round present) const {
    return gap.end > std::max(gap.first, present) + credible_;
  }
  void doubt(RoundRange leap, Round present) {
    const Round first = std::max(leap.first, present);
    if (!in_doubt()) doubted_first_ = first;
    longest_ = std::max(longest_, leap.end - first);
    doubted_end_ = leap.end;
  }
  bool in_doubt() const { return doubted_end_ > 0; }
  // Where the last leap in doubt ended.
  Round doubted_end() const { return doubted_end_; }
  // For each round, after its gap. Returns whether the rounds so far show a replay: there are several, and
  // many have outrun the clock, or the leaps are short, or the longest is at most half of the lead.
  bool shows_replay(Round round, Round clock) {
    // Rounds after a leap count only where a replay had already left the clock behind.
    outrun_ += (in_doubt() ? doubted_first_ > clock + credible_ : round > clock) ? 1 : 0;
    return ++rounds_ > 1 && (is_sure_of_replay() || longest_ <= short_ || round >= clock + 2 * longest_);
  }
  bool is_sure_of_replay() const { return outrun_ >= 100; }
  std::size_t rounds() const { return rounds_; }
  void dispel() { longest_ = doubted_end_ = 0; }

 private:
  Round credible_;
  Round short_;
  Round longest_ = 0;
  Round doubted_first_ = 0;
  Round doubted_end_ = 0;
  std::size_t rounds_ = 0;
  std::size_t outrun_ = 0;
};

}  // namespace grove
