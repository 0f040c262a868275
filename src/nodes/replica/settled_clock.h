#pragma once

#include "base/units.h"

namespace grove {

// The time for what cannot be undone. It follows a step back at once, and a leap ahead only once that has
// stood for `patience`.
class SettledClock {
 public:
  SettledClock(Micros patience, Micros unix_time, Micros now)
      : patience_(patience), offset_(unix_time - now), settled_at_(now) {}

  Micros read(Micros unix_time, Micros now) {
    if (unix_time - now <= offset_ + drift || now - settled_at_ >= patience_) believe(unix_time, now);
    return now + offset_;
  }

  void believe(Micros unix_time, Micros now) {
    offset_ = unix_time - now;
    settled_at_ = now;
  }

 private:
  static constexpr Micros drift = second;

  Micros patience_;
  Micros offset_;
  Micros settled_at_;
};

}  // namespace grove
