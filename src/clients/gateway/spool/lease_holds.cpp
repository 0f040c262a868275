#include "clients/gateway/spool/lease_holds.h"

#include "base/assert.h"

namespace grove::gateway {
namespace {

// Keeps the note well within a relay's limit on a frame.
constexpr std::size_t max_bequeathed = 25'000;

}  // namespace

Round LeaseHolds::next_round() const {
  Round lowest = no_round;
  for (const auto& [sensor, hold] : values_) lowest = std::min(lowest, hold.next_round());
  return lowest;
}

Round LeaseHolds::newest_report_round() const {
  Round newest = 0;
  for (const auto& [sensor, hold] : values_) {
    if (!hold.reports().empty()) newest = std::max(newest, hold.reports().back().at.round);
  }
  return newest;
}

HoldBequest LeaseHolds::bequest() const {
  HoldBequest left;
  for (const auto& [sensor, hold] : values_) {
    if (hold.next_round() != no_round && left.holds.size() < max_bequeathed)
      left.holds.push_back({sensor, hold});
  }
  return left;
}

void LeaseHolds::keep_only(const std::vector<SensorId>& sensors) {
  GROVE_ASSERT(waiting_reports_ == 0);
  std::erase_if(values_,
                [&](const auto& entry) { return !std::ranges::binary_search(sensors, entry.first); });
}

}  // namespace grove::gateway
