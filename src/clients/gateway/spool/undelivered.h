#pragma once

#include <functional>

#include "clients/gateway/spool/row_store.h"

namespace grove::gateway {

// A reading that was acknowledged and that the collector no longer takes.
struct Undelivered {
  Round round = 0;
  SensorId sensor = 0;
  std::uint64_t steps = 0;
};

// Those that have yet to be written. A lease's rows stay packed, since they may fill the spool.
class UndeliveredReadings {
 public:
  void add(const Undelivered& reading) { listed_.push_back(reading); }
  void add(RowStore rows, std::vector<SensorId> sensors) {
    packed_.emplace_back(std::move(rows), std::move(sensors));
  }

  std::size_t size() const;
  void for_each(const std::function<void(const Undelivered&)>& visit) const;

 private:
  std::vector<Undelivered> listed_;
  std::vector<std::pair<RowStore, std::vector<SensorId>>> packed_;
};

}  // namespace grove::gateway
