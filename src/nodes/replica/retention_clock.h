#pragma once

#include <optional>

#include "base/units.h"

namespace grove {

// The time by which results are deleted. That cannot be undone, so it follows a step back at once, and a leap
// ahead only once that has stood for an hour.
class RetentionClock {
 public:
  static constexpr Micros leap_patience = 3600 * second;

  // Nothing at the first call, when a replica may not have heard the others' clocks.
  std::optional<Micros> read(Micros unix_time, Micros now) {
    const Micros offset = unix_time - now;
    const bool is_first = !offset_;
    if (is_first || offset <= *offset_ + drift || now - settled_at_ >= leap_patience) {
      offset_ = offset;
      settled_at_ = now;
    }
    return is_first ? std::nullopt : std::optional(now + *offset_);
  }

 private:
  static constexpr Micros drift = second;

  std::optional<Micros> offset_;
  Micros settled_at_ = 0;
};

}  // namespace grove
