#pragma once

#include "upgrade/old_spool/spool.h"

// The last steps that a gateway of an earlier release would have taken, without its collector.
namespace grove::old {

// Gives a lease that has acknowledged readings, and has yet to be granted, the rounds of those.
void assume_grant(SpooledLease& lease);

// Takes in what waited for a lease, as this sensor's. False for a reading whose cell is not open.
bool take_in(const Deferred& item, SensorId sensor, SpooledLease& lease, const Campus& campus);

// Cells of one held sensor with one value.
struct HeldRun {
  std::uint32_t position = 0;
  RoundRange rounds;
  std::uint64_t steps = 0;
};

// Counts and repeats each held value as far as its sensor has filled cells. Returns
// what the open ones among them now hold.
std::vector<HeldRun> catch_up_holds(SpooledLease& lease);

}  // namespace grove::old
