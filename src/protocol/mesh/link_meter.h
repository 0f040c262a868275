#pragma once

#include "protocol/wire/delivery_gauge.h"

namespace grove {

// Notices a link that carries much less than its stated rate, and notices when it recovers.
class LinkMeter {
 public:
  explicit LinkMeter(double stated_mbps)
      : stated_mbps_(stated_mbps), believed_mbps_(stated_mbps), announced_mbps_(stated_mbps) {}

  // After an edit of the campus. The link is believed to carry its new rate until it shows otherwise.
  void restate(double mbps);

  double pace_mbps() const;
  // What the leader has been told, which changes less often.
  double announced_mbps() const { return announced_mbps_; }
  bool is_slow() const { return believed_mbps_ < stated_mbps_; }

  // Call before each flush of the channel. True when the believed rate has moved enough to need a new plan.
  bool observe(Channel& channel, Micros now);
  // How long bytes wait in the network, which happens if it is slower than our pace.
  Micros network_queue() const;
  Micros next_due() const { return trial_ ? trial_->next_look : is_slow() ? next_trial_ : never; }
  // For a new connection, whose counters start again, and for silence, which says nothing about a rate.
  void forget_samples();

 private:
  struct Trial {
    DeliveryGauge::Sample first;
    std::uint64_t end_byte = 0;
    Micros next_look = 0;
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
};

}  // namespace grove
