#pragma once

#include "protocol/tuning.h"

namespace grove {

// Decides whether more is offered than the campus can carry, from the queues that relays measure. That is the
// only idea of load: in overload relays hold rounds for their siblings however long it takes, and all healthy
// sources get the same rate.
class Overload {
 public:
  struct Signs {
    bool most_wait = false;     // The rounds of most sensors stand in a queue, or wait for processors.
    bool some_wait = false;     // Those of some do, or they cannot catch up, and no failure explains it.
    bool is_held_back = false;  // Sources want more credit, so the lack of queues proves nothing.
  };

  // About once a standing_time.
  void observe(Signs signs, Micros now) {
    most_since_ = signs.most_wait ? std::min(most_since_, now) : never;
    some_since_ = signs.some_wait ? std::min(some_since_, now) : never;
    if (!holds_) {
      if (most_since_ > now - 2 * standing_time && some_since_ > now - local_overload_time) return;
      // The links fit only while rounds are held, so trying without is costly.
      const bool has_returned = ended_at_ > 0 && now - ended_at_ < 2 * local_overload_time + length_;
      length_ = has_returned ? std::min(2 * length_, longest_overload) : shortest_overload;
    }
    if (signs.most_wait || signs.some_wait) until_ = now + length_;
    holds_ = now < until_ || signs.is_held_back;
    if (!holds_) ended_at_ = now;
  }

  bool holds() const { return holds_; }

 private:
  Micros most_since_ = never;
  Micros some_since_ = never;
  bool holds_ = false;
  Micros until_ = 0;
  Micros ended_at_ = 0;
  Micros length_ = shortest_overload;
};

}  // namespace grove
