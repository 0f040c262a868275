#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "gateway/payloads/sensor_table.h"

namespace grove::gateway {

// The held sensors that the status names, each until its hold would be over or for an hour.
class DoubtedHolds {
 public:
  void add(const GatewaySensor& sensor, Micros now) {
    ends_[sensor.name] = now + std::min(sensor.hold, 3600 * second);
  }
  void remove(const std::string& sensor) { ends_.erase(sensor); }

  // Forgets those for which `is_still_so` is false.
  std::vector<std::string> review(Micros now, const std::function<bool(const std::string&)>& is_still_so) {
    std::erase_if(ends_, [&](const auto& each) { return each.second <= now || !is_still_so(each.first); });
    std::vector<std::string> sensors;
    sensors.reserve(ends_.size());
    for (const auto& [sensor, end] : ends_) sensors.push_back(sensor);
    return sensors;
  }

 private:
  std::map<std::string, Micros> ends_;
};

}  // namespace grove::gateway
