#pragma once

#include <map>
#include <vector>

#include "model/readings/hold_timeline.h"

namespace grove::gateway {

// Of the sensors that have `hold_s` and have reported.
using Holds = std::map<SensorId, HoldTimeline>;

// The held values that a lease leaves to the next. Its encoding ends by itself.
struct HoldBequest {
  Holds holds;
};

void encode(ByteWriter& out, const HoldBequest& bequest);
// Reads that of 0.3.0 too.
void decode(ByteReader& in, HoldBequest& bequest);

// A lease's held values. SpooledHolds changes them.
class LeaseHolds {
 public:
  const Holds& values() const { return values_; }
  // How many of their reports have yet to be offered their own rounds.
  std::size_t waiting_reports() const { return waiting_reports_; }
  // With ended ones too, so that no retry revives them, and with as many of their open rounds as fit.
  HoldBequest bequest() const;
  // The sensors that it has, each with the round from which its repeats can still be amended.
  std::map<SensorId, Round> bequeathed_from() const;
  // For a lease that takes this one's place. Requires that no report waits.
  void keep_only(const std::vector<SensorId>& sensors);

 private:
  friend class SpooledHolds;

  Holds values_;
  std::size_t waiting_reports_ = 0;
  std::map<SensorId, HeldValue> format_2_values_;  // Only while such a spool is replayed.
};

}  // namespace grove::gateway
