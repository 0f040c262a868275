#pragma once

#include "upgrade/old_spool/spool.h"

namespace grove::old {

// The first round that the sensor may still fill.
Round first_open_round(const SpooledLease& lease, SensorId sensor);
// One of the lease's.
SensorId read_sensor(ByteReader& in, const SpooledLease& lease);
// One change of a lease's held values, as formats 3 and later have it.
void replay_hold_change(ByteReader& in, SpooledLease& lease);
// The held values that a stranded lease has in its lineage.
std::map<SensorId, HoldTimeline> read_kept_holds(ByteReader& in);

}  // namespace grove::old
