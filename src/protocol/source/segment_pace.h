#pragma once

#include "protocol/wire/delivery_gauge.h"

namespace grove {

// The rate at which a source sends: its segment's, or what that really carries. Frames, the bytes on their
// way and the time allowed for an answer all follow from it. It outlives connections, since one that began at
// the stated rate of a very slow segment would pass for dead before its first frame had arrived.
class SegmentPace {
 public:
  explicit SegmentPace(double stated_mbps) : stated_mbps_(stated_mbps), mbps_(stated_mbps) {}

  double mbps() const { return mbps_; }
  void on_new_channel() { gauge_ = {}; }

  void observe(Channel& channel, Micros now) {
    const auto reading = gauge_.sample(channel, false, now);
    if (!reading) return;
    mbps_ =
        std::min(reading->mbps.value_or(reading->is_congested ? mbps_ : pace_growth * mbps_), stated_mbps_);
    channel.set_rate(mbps_);
    channel.set_at_stated_rate(!gauge_.was_crawling(now) && mbps_ >= slow_share * stated_mbps_);
  }

 private:
  double stated_mbps_;
  double mbps_;
  DeliveryGauge gauge_;
};

}  // namespace grove
