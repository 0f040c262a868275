#include "gateway/admission/hold_ways.h"

#include <algorithm>

namespace grove::gateway {

void HoldWays::note_offer(const std::string& sensor, std::string_view way) {
  if (way_of(sensor).value_or(way) != way) ways_.set(sensor, std::nullopt);
}

Micros HoldWays::watched_until(const std::string& sensor, std::string_view own) const {
  const std::optional<std::string_view> known = way_of(sensor);
  Micros until = never;
  for (const auto& [way, time] : watched_until_) {
    if (way != own && way == known.value_or(way)) until = std::min(until, time);
  }
  return until;
}

void HoldWays::note_end(const std::string& sensor, std::string_view way, Micros arrival) {
  if (!way_of(sensor)) shared_ends_[sensor] = {std::string(way), arrival};
}

bool HoldWays::has_ended_elsewhere(const std::string& sensor, std::string_view own, Micros since) const {
  const auto end = shared_ends_.find(sensor);
  return end != shared_ends_.end() && end->second.first != own && end->second.second >= since;
}

}  // namespace grove::gateway
