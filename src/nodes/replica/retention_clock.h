#pragma once

#include "base/units.h"

namespace grove {

// The time by which results are deleted. That cannot be undone, so it follows a step back at once, and a leap
// ahead only once that has stood for an hour.
class RetentionClock {
 public:
  static constexpr Micros leap_patience = 3600 * second;

  // It starts from when the oldest results were written, since a start cannot tell a long stop from a wrong
  // clock. After a restore that also leaves time to end the backup's retention.
  RetentionClock(Micros oldest_written, Micros now) : offset_(oldest_written - now), settled_at_(now) {}

  Micros read(Micros unix_time, Micros now) {
    if (unix_time - now <= offset_ + drift || now - settled_at_ >= leap_patience) believe(unix_time, now);
    return now + offset_;
  }

  void believe(Micros unix_time, Micros now) {
    offset_ = unix_time - now;
    settled_at_ = now;
  }

 private:
  static constexpr Micros drift = second;

  Micros offset_;
  Micros settled_at_;
};

}  // namespace grove
