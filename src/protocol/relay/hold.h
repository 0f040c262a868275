#pragma once

#include <algorithm>

#include "protocol/tuning.h"
#include "protocol/wire/messages.h"

namespace grove {

// How long one tree at one relay waits for the inputs that a round lacks. Holds grow with height, so that the
// relay nearest to a straggler gives up first.
class Hold {
 public:
  void set_role(const TreeRole& role, const Tempo& tempo) {
    if (planned_ == 0) usual_wait_ = role.hold_ms * millisecond / 2;
    planned_ = role.hold_ms * millisecond;
    height_ = role.height;
    window_time_ = tempo.window_time();
  }
  // A round has waited this long for its last input.
  void note_wait(Micros wait) { usual_wait_ = std::max(wait, usual_wait_ - usual_wait_ / wait_memory - 1); }
  // A child came this much too late.
  void note_miss(Micros lateness) { note_wait(usual_wait_ + lateness); }

  // The plan allows for whole packets on every link below.
  Micros planned() const { return planned_; }
  // While links have room, what children really take is known.
  Micros for_child(const Credit& credit) const {
    return std::min(planned_, 2 * usual_wait_ + edge_hold + height_ * hold_per_hop) + for_strain(credit);
  }
  // No link lies between a source and its relay.
  Micros for_source(const Credit& credit) const { return edge_hold + for_strain(credit); }

 private:
  // In overload a straggler's own partials would cost more than any wait.
  Micros for_strain(const Credit& credit) const {
    const Micros time = (credit.is_loaded ? window_time_ : 0) + credit.lag() + credit.framing.linger();
    return time * (hold_levels + std::min(height_, hold_levels)) * 3 / (2 * hold_levels);
  }

  Micros planned_ = 0;
  Micros usual_wait_ = 0;  // The longest that rounds have lately waited for their last input.
  Micros height_ = 0;
  Micros window_time_ = 0;
};

}  // namespace grove
