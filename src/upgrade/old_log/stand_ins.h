#pragma once

#include <map>
#include <set>

#include "upgrade/old_log/leases.h"
#include "upgrade/old_log/namesakes.h"

namespace grove::old {

// An edit dates a change of ids at the present, but sources follow it earlier or later. A binding lease goes
// on under the old id until its holder has heard, a reading may lie ahead of the clock, and a late one may
// come under the new id. This records the rounds in which an id therefore stands in for the one that the
// campus has in service, or for none, so that results expect each sensor where it counts.
//
// No two ids of a sensor have the same round here, and nothing changes for a round that is final.
class StandIns {
 public:
  // What it reads of the ledger.
  struct Context {
    const Namesakes& namesakes;
    const Leases& leases;
    const Frontiers& frontiers;
    const Strays& strays;
    Round present = 0;
  };

  // An id that is out of service from `first` on has just been retired, or leased again.
  void follow_retired(SensorId sensor, Round first, const Context& context);
  // Call it whenever leases may have ended or begun.
  void follow_leases(const Context& context);
  // A supplement has readings of the sensor, whose id is in service in the rounds of `service`.
  void follow_readings(SensorId sensor, RoundRange rounds, RoundRange service, const Namesakes& namesakes);

  const std::map<SensorId, RoundSet>& rounds() const { return rounds_; }
  const std::set<SensorId>& going_on() const { return going_on_; }

  void load(ByteReader& in, std::size_t sensor_count);

 private:
  void add_unless_taken(SensorId sensor, RoundSet rounds, const Namesakes& namesakes);
  void add(SensorId sensor, RoundRange rounds) { rounds_[sensor].add(rounds); }
  void remove(SensorId sensor, RoundRange rounds);

  std::map<SensorId, RoundSet> rounds_;
  std::set<SensorId> going_on_;  // Those whose rounds have no end yet.
};

}  // namespace grove::old
