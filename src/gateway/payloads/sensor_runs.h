#pragma once

#include <span>
#include <vector>

#include "gateway/payloads/sensor_table.h"

namespace grove::gateway {

class Batch;

// A batch's offers, sorted by sensor. Senders list one round after another, and the spool keeps one sensor
// after another. Each input turns its own batch around, so that none of that is done under the intake's lock.
class SensorRuns {
 public:
  // One sensor's offers, in their order. In memory its steps follow directly on those of the run before it.
  struct Run {
    Slot sensor = 0;
    std::span<const std::uint32_t> places;  // In the batch.
    std::span<const Micros> times;
    std::span<const std::uint64_t> steps;
  };

  // It stays empty for a single offer, and if some offer has no value.
  explicit SensorRuns(const Batch& batch);
  SensorRuns(SensorRuns&&) = default;

  std::span<const Run> all() const { return runs_; }

 private:
  std::vector<Run> runs_;
  std::vector<std::uint32_t> places_;
  std::vector<Micros> times_;
  std::vector<std::uint64_t> steps_;
};

}  // namespace grove::gateway
