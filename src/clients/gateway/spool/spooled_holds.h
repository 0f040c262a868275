#pragma once

#include <functional>

#include "clients/gateway/spool/spool.h"
#include "clients/gateway/spool/spool_change.h"

namespace grove::gateway {

// Changes one lease's held values, and puts each change into the spool's log. Made for one call.
class SpooledHolds {
 public:
  SpooledHolds(Spool& spool, SpooledLease& lease) : spool_(spool), lease_(lease), holds_(lease.holds_) {}

  HeldValue::Outcome add_report(SensorId sensor, const HeldValue::Report& report);
  void end(SensorId sensor, HeldValue::Moment at);
  // Takes the values of the lease's own sensors.
  void inherit(const HoldBequest& bequest);
  // Adds the held values to the empty cells before `end`. `lost` is told of each report that found none.
  using OnLost = std::function<void(SensorId sensor, const HeldValue::Report& report)>;
  void fill(Round end, const OnLost& lost) { take(end, true, lost); }

  // The change's segment has been read.
  void replay(Change kind, ByteReader& in);
  void add_to_snapshot(Bytes& log) const;

 private:
  void set(SensorId sensor, const HeldValue& hold);
  void take(Round end, bool fills, const OnLost& lost);

  Spool& spool_;
  SpooledLease& lease_;
  LeaseHolds& holds_;
};

}  // namespace grove::gateway
