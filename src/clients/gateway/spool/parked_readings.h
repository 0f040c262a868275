#pragma once

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include "clients/gateway/spool/spooled_lease.h"

namespace grove::gateway {

// Those that arrived together keep their order.
inline void sort_by_arrival(std::vector<Deferred>& items) {
  std::multimap<Micros, Deferred> sorted;
  for (const Deferred& item : items) sorted.emplace(item.arrival, item);
  std::ranges::copy(std::views::values(sorted), items.begin());
}

// What came for sensors that the gateway has no lease for yet. A broker would not send it again, so it is
// kept. It got no success, since only the lease can tell whether it counts.
class ParkedReadings {
 public:
  // Each in its order of arrival.
  const std::map<SensorId, std::vector<Deferred>>& by_sensor() const { return by_sensor_; }
  bool empty() const { return by_sensor_.empty(); }
  std::size_t size() const { return size_; }
  // No reading is older. It rises only once all are taken.
  Round oldest_round() const { return oldest_round_; }

  void add(const Deferred& item) {
    by_sensor_[item.sensor].push_back(item);
    if (!item.ends_hold) oldest_round_ = std::min(oldest_round_, item.round);
    ++size_;
  }
  std::vector<Deferred> take(SensorId sensor) {
    auto taken = by_sensor_.extract(sensor);
    if (!taken) return {};
    size_ -= taken.mapped().size();
    if (empty()) oldest_round_ = no_round;
    return std::move(taken.mapped());
  }

 private:
  std::map<SensorId, std::vector<Deferred>> by_sensor_;
  std::size_t size_ = 0;
  Round oldest_round_ = no_round;
};

}  // namespace grove::gateway
