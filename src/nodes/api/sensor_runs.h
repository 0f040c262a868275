#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "model/moments/sensor_set.h"

namespace grove {

// A value for each sensor, stored once for each run of neighbours that share it.
template <class Value>
class SensorRuns {
 public:
  struct Run {
    SensorRange sensors;
    Value value;
  };

  // Gives this value to the sensors from the last run's end up to `end`.
  void append(SensorId end, const Value& value) { runs_.push_back({{size(), end}, value}); }

  SensorId size() const { return runs_.empty() ? 0 : runs_.back().sensors.end; }
  const Value& operator[](SensorId sensor) const { return runs_[place_of(sensor)].value; }
  const std::vector<Run>& runs() const { return runs_; }
  // The sensors must begin and end where runs do.
  std::span<Run> runs_in(SensorRange sensors) {
    return std::span(runs_).first(place_of(sensors.end)).subspan(place_of(sensors.first));
  }

 private:
  std::size_t place_of(SensorId sensor) const {
    return std::ranges::upper_bound(runs_, sensor, {}, [](const Run& run) { return run.sensors.end; }) -
           runs_.begin();
  }

  std::vector<Run> runs_;
};

}  // namespace grove
