#pragma once

#include "protocol/wire/messages.h"

namespace grove {

// Decides how many rounds a source gathers for a frame. While the campus keeps up, a frame is a wait, so
// frames are only as long as busy processors or a crowd demand. Once credit holds the sources back, readings
// queue anyway. A large campus then moves in convoys, with frames so long that waking its nodes costs
// little.
class FrameSizer {
 public:
  struct Measures {
    std::size_t nodes = 0;  // Relays and sources.
    bool is_crowd = false;
    bool is_loaded = false;
    bool wants_credit = false;
    double rounds_per_s = 0;
    double peak_rounds_per_s = 0;
    Micros lag = 0;
    std::uint32_t window = 0;  // As it would be without convoys.
    std::uint32_t most_window = 0;
  };

  // Whether a campus has so many nodes that convoys would spare its processors.
  static bool gains_by_convoys(std::size_t nodes);

  // Once a standing_time.
  void adjust(const Measures& measures, Micros now);
  const Framing& framing() const { return framing_; }
  // The window that these frames need.
  std::uint32_t least_window(std::uint32_t most_window) const;

 private:
  Framing convoy(const Measures& measures, std::uint32_t least_stride) const;

  Framing framing_;
  Micros convoy_until_ = 0;
};

}  // namespace grove
