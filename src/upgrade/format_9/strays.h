#pragma once

#include <map>

#include "model/moments/round_set.h"
#include "model/moments/sensor_set.h"

namespace grove::format_9 {

// Where readings lie ahead of the present. A sensor that has leapt far ahead can be brought back, because any
// reading of it from the present on is in one of these rounds, and those stay closed to it. The sets may have
// more rounds than that, but never fewer.
class Strays {
 public:
  // For rounds that have a reading and reach past the present.
  void note(RoundRange rounds, Round present);
  // The end of the last of those before this round, or 0.
  Round end_before(Round round) const { return intersection(rounds_, RoundSet({0, round})).end(); }

  // The sensor is to speak again for these rounds, which must not begin before the present.
  void reopen(SensorId sensor, RoundRange rounds);
  void take(SensorId sensor, const RoundSet& rounds);
  // For a sensor that an edit has given a new id.
  void pass_on(SensorId former, SensorId sensor);
  // The rounds from `first` on that were reopened, and that may have a reading of the sensor.
  RoundSet taken_for(SensorId sensor, Round first) const;
  // Those, and the ones of `rounds` that have a stray reading of any sensor.
  RoundSet may_have_readings(SensorId sensor, RoundRange rounds) const;
  void forget_below(Round final_below);

  // Where a sensor has leapt to, if its source did not vouch for that.
  const std::map<SensorId, Round>& doubted_leaps() const { return doubted_leaps_; }
  void doubt_leap(const SensorSet& sensors, Round to);
  void forget_leaps(const SensorSet& sensors);

 private:
  RoundSet rounds_;
  std::map<SensorId, RoundSet> taken_;
  std::map<SensorId, Round> doubted_leaps_;

 public:
  GROVE_FIELDS(rounds_, taken_, doubted_leaps_)
};

}  // namespace grove::format_9
