#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "base/units.h"

namespace grove {

// When to start an epoch that no lost data demands, as for a link that has returned. It waits longer while
// links keep coming and going, so that a relay in a crash loop cannot keep its neighbours moving.
class ChangePace {
 public:
  // Returns when the epoch is due. The caller starts it then.
  Micros want_change(Micros now) {
    wanted_since_ = std::min(wanted_since_, now);
    if (wanted_since_ - last_change_ > calm_time) gap_ = 0;
    const Micros due = std::max(wanted_since_ + shortest_gap, orders_given_ + gap_);
    if (now >= due) {
      gap_ = std::clamp(gap_ * 2, shortest_gap, longest_gap);
      last_change_ = now;
    }
    return due;
  }
  bool change_is_wanted() const { return wanted_since_ != never; }

  void on_survey() { wanted_since_ = never; }
  void on_orders(std::size_t links_down, Micros now) {
    orders_given_ = now;
    // Relays that return one after another are no loop.
    const bool gained = links_down < std::exchange(links_down_, links_down);
    if (std::exchange(gained_, gained) && gained) gap_ /= 2;
  }

 private:
  static constexpr Micros shortest_gap = 100 * millisecond;
  static constexpr Micros longest_gap = 2 * second;
  static constexpr Micros calm_time = 5 * second;

  Micros wanted_since_ = never;
  Micros orders_given_ = 0;
  Micros last_change_ = 0;
  Micros gap_ = 0;
  std::size_t links_down_ = 0;
  bool gained_ = false;
};

}  // namespace grove
