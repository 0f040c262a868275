#pragma once

#include <cstdlib>

#include "base/codec.h"
#include "base/round_clock.h"
#include "model/moments/round_set.h"
#include "model/moments/sensor_set.h"

namespace grove {

// Whether senders go by the clock. Some say so. The others show it by keeping its pace, however far behind it
// they are, which those of a replay or an import do not.
class SendersPace {
 public:
  // For now. A replay may pass through this state as it catches up, and a match over a few seconds may be
  // chance, so that counts only close behind the clock.
  bool keeps_pace(RoundClock clock, Micros unix_time) const {
    if (follows_clock_ || in_pace_since_ == 0) return follows_clock_;
    return in_pace_since_ - measured_at_ >= proof_time ||
           unix_time - clock.start_of(measured_round_) <= close_lag;
  }
  // For good.
  bool follows_clock() const { return follows_clock_; }
  // The ids of the sensors whose last sender said that the clock numbers its rounds.
  const RoundSet& dated() const { return dated_; }

  void hear(const SensorSet& sensors, bool is_dated) {
    for (const auto [first, end] : sensors.ranges())
      is_dated ? dated_.add({first, end}) : dated_.remove({first, end});
  }
  // Dated rounds from before the log began are an import's.
  void note_round_since_founding() { follows_clock_ |= !dated_.empty(); }

  // Call it whenever the newest round has risen, with the end of that.
  void observe(Round present, RoundClock clock, Micros unix_time) {
    if (follows_clock_) return;
    if (present > clock.round_at(unix_time + second) + 1) return measure_from(0, 0);
    const Micros elapsed = unix_time - measured_at_;
    const Micros gain = clock.start_of(present) - clock.start_of(measured_round_) - elapsed;
    // The longer it has been, the less likely is a rough match by chance.
    const Micros tolerance =
        std::min(clock.period, std::abs(elapsed) / 3) + std::max<Micros>(elapsed - least_time, 0) / 4;
    if (measured_at_ == 0 || gain > tolerance) return measure_from(present, unix_time);
    if (elapsed < least_time || gain < -tolerance) return;
    if (in_pace_since_ == 0) in_pace_since_ = unix_time;
    follows_clock_ = elapsed >= proof_time && unix_time - in_pace_since_ >= least_time;
  }

  GROVE_FIELDS(measured_round_, measured_at_, in_pace_since_, follows_clock_, dated_)

 private:
  static constexpr Micros least_time = 3 * second;
  static constexpr Micros proof_time = 10 * second;
  static constexpr Micros close_lag = 60 * second;

  void measure_from(Round present, Micros unix_time) {
    measured_round_ = present;
    measured_at_ = unix_time;
    in_pace_since_ = 0;
  }

  Round measured_round_ = 0;
  Micros measured_at_ = 0;
  Micros in_pace_since_ = 0;
  bool follows_clock_ = false;
  RoundSet dated_;
};

}  // namespace grove
