#pragma once

#include <map>
#include <vector>

#include "model/readings/held_value.h"

namespace grove::gateway {

// The held values that a lease leaves to the next. Its encoding ends by itself.
struct HoldBequest {
  struct Hold {
    SensorId sensor = 0;
    HeldValue value;

    GROVE_FIELDS(sensor, value)
  };

  std::vector<Hold> holds;

  GROVE_FIELDS(holds)
};

// The values of a lease's sensors that have `hold_s` and have reported. SpooledHolds changes them.
class LeaseHolds {
 public:
  const std::map<SensorId, HeldValue>& values() const { return values_; }
  // How many of their reports have yet to count.
  std::size_t waiting_reports() const { return waiting_reports_; }
  // The first round in which a held value has yet to count, or no_round.
  Round next_round() const;
  Round newest_report_round() const;
  HoldBequest bequest() const;
  // For a lease that takes this one's place. Requires that no report waits.
  void keep_only(const std::vector<SensorId>& sensors);

 private:
  friend class SpooledHolds;

  std::map<SensorId, HeldValue> values_;
  std::size_t waiting_reports_ = 0;
};

}  // namespace grove::gateway
