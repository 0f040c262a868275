#pragma once

#include <optional>
#include <span>
#include <vector>

#include "protocol/wire/samples.h"

namespace grove {

// The latest sample of each sensor. The leader hears them from the relays and tells the other replicas.
class SampleBoard {
 public:
  struct Entry {
    Round round = no_round;
    std::uint64_t steps = 0;
    Micros heard_at = 0;

    bool has_sample() const { return round != no_round; }
  };

  // From the relays. Sensors from `sensor_count` on are ignored.
  void post(const SampleNews& news, std::size_t sensor_count, Micros now);
  // From the leader, whose word stands.
  void copy(const SampleNews& news, std::size_t sensor_count, Micros now);
  // The next part of an endless tour of the board, so a replica that misses one loses only time.
  SampleNews next_part();

  Entry of(SensorId sensor) const { return sensor < entries_.size() ? entries_[sensor] : Entry{}; }

 private:
  std::vector<Entry> entries_;  // By sensor.
  SensorId next_told_ = 0;
};

}  // namespace grove
