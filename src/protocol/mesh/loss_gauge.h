#pragma once

#include <algorithm>

#include "base/machine.h"

namespace grove {

// Whether a link loses so many of the packets that a node sends on it that readings must be waiting.
class LossGauge {
 public:
  void add(PacketCounts counts, Micros now) {
    if (window_.sent == 0) began_at_ = now;
    window_.sent += counts.sent;
    window_.lost += counts.lost;
    if (counts.lost > 0) lost_at_ = now;
  }

  // 0 unless it is lossy. An idle link takes long to judge, since it sends only probes.
  std::uint8_t percent(Micros now) {
    if (now - lost_at_ >= longest_memory) {
      window_ = {};
      percent_ = 0;
    } else if (now - began_at_ >= shortest_window &&
               (window_.lost >= fewest_lost || window_.sent >= 100 * fewest_lost / least_percent)) {
      const std::int64_t percent = 100 * window_.lost / std::max<std::int64_t>(window_.sent, 1);
      const bool is_lossy = percent >= (percent_ == 0 ? least_percent : least_percent / 2);
      percent_ = is_lossy ? static_cast<std::uint8_t>(std::min<std::int64_t>(percent, 100)) : 0;
      window_ = {};
    }
    return percent_;
  }

 private:
  // TCP mends a few percent within a round trip or two.
  static constexpr std::int64_t least_percent = 10;
  // A blip costs a connection fewer, since each resend waits twice as long as the last.
  static constexpr std::int64_t fewest_lost = 10;
  static constexpr Micros shortest_window = 9 * second;
  static constexpr Micros longest_memory = 30 * second;

  PacketCounts window_;
  Micros began_at_ = 0;
  Micros lost_at_ = -longest_memory;
  std::uint8_t percent_ = 0;
};

}  // namespace grove
