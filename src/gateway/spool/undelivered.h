#pragma once

#include <deque>
#include <functional>

#include "base/round_clock.h"
#include "gateway/spool/row_store.h"

namespace grove::gateway {

// A reading that was acknowledged and that the collector no longer takes.
struct Undelivered {
  Round round = 0;
  SensorId sensor = 0;
  std::uint64_t steps = 0;
  Micros unix_time = 0;  // A bootstrap may number the rounds anew.

  GROVE_FIELDS(round, sensor, steps, unix_time)
};

// Those that have yet to be written. A lease's rows stay packed, since they may fill the spool.
class UndeliveredReadings {
 public:
  void add(const Undelivered& reading) { listed_.push_back(reading); }
  void add(RowStore rows, std::vector<SensorId> sensors, RoundClock clock) {
    packed_.push_back({std::move(rows), std::move(sensors), clock});
  }

  std::size_t size() const;
  void for_each(const std::function<void(const Undelivered&)>& visit) const;

 private:
  struct Packed {
    RowStore rows;
    std::vector<SensorId> sensors;
    RoundClock clock;
  };

  std::deque<Undelivered>
      listed_;  // May be millions, which a vector would hold three times over as it grows.
  std::vector<Packed> packed_;
};

}  // namespace grove::gateway
