#pragma once

#include "protocol/wire/delivery_gauge.h"

namespace grove {

// Notices a link that carries much less than its stated rate, and notices when it recovers.
class LinkMeter {
 public:
  explicit LinkMeter(double stated_mbps)
      : stated_mbps_(stated_mbps), believed_mbps_(stated_mbps), announced_mbps_(stated_mbps) {}

  double pace_mbps() const;
  // What the leader has been told, which changes less often.
  double announced_mbps() const { return announced_mbps_; }
  bool is_slow() const { return believed_mbps_ < stated_mbps_; }

  // Call before each flush of the channel. True when the believed rate has moved enough to need a new plan.
  bool observe(Channel& channel, Micros now);
  Micros next_trial() const { return (is_slow() || doubted_) && !trial_ ? next_trial_ : never; }
  // Tries the link even though it has shown no queue.
  void doubt(Micros when) {
    if (is_slow() || gauge_.is_congested()) return;
    doubted_ = true;
    next_trial_ = when;
  }
  // For a new connection, whose counters start again, and for silence, which says nothing about a rate.
  void forget_samples();

 private:
  struct Trial {
    Micros started = 0;
    std::uint64_t first_byte = 0;
    std::uint64_t end_byte = 0;
    bool all_queued = false;
  };

  void watch_queue(Channel& channel, Micros now);
  void start_trial(Channel& channel, Micros now);
  void continue_trial(Channel& channel, Micros now);
  void believe(double mbps, Channel& channel, Micros now);

  double stated_mbps_;
  double believed_mbps_;
  double announced_mbps_;
  DeliveryGauge gauge_;
  std::optional<Trial> trial_;
  Micros next_trial_ = 0;
  bool doubted_ = false;
  bool failed_a_trial_ = false;
};

}  // namespace grove
