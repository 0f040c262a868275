#pragma once

#include <algorithm>
#include <optional>

#include "base/units.h"

namespace grove::gateway {

// How much of what is delivered a journal keeps while it has no room. A restore may need all of it, so it
// goes late, and only by halves until there is room.
class Shortage {
 public:
  // Another program may need the disk only for a moment.
  static constexpr Micros patience = 20 * second;

  // The bytes to keep, if it is time to free some.
  std::optional<std::uint64_t> review(bool is_short, std::uint64_t kept_bytes, Micros now) {
    if (!is_short || due_at_ == never) {
      // A disk that is just too small would otherwise stop the senders again and again.
      due_at_ = is_short ? now + (kept_bytes > full_at_bytes_ ? 0 : patience) : never;
      limit_ = began_with_bytes_ = kept_bytes;
    }
    if (now < due_at_) return std::nullopt;
    due_at_ = now + second;
    full_at_bytes_ = began_with_bytes_ / 4 * 3;
    return limit_ = limit_ > least_limit ? limit_ / 2 : 0;
  }

 private:
  static constexpr std::uint64_t least_limit = std::uint64_t{4} << 20;

  Micros due_at_ = never;
  std::uint64_t limit_ = 0;
  std::uint64_t began_with_bytes_ = 0;
  std::uint64_t full_at_bytes_ = UINT64_MAX;  // About what it kept when it last had to free some.
};

}  // namespace grove::gateway
