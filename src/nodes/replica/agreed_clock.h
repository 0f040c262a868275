#pragma once

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "base/units.h"

namespace grove {

// A replica's own clock, unless most replicas' clocks agree that it is wrong. Gateways send, seal and refuse
// by the leader's word, so one wrong clock must not become everybody's.
class AgreedClock {
 public:
  // Well above the delay of a peer's word, and well below what a gateway allows a reading to be ahead.
  static constexpr Micros tolerance = 10 * second;

  // What the peer's own clock last said. `steady` is this process's monotonic clock.
  void note_peer(std::uint32_t peer, Micros unix_time, bool is_confirmed, Micros steady) {
    Witness& witness = witnesses_[peer];
    witness.is_confirmed = is_confirmed;
    if (std::exchange(witness.said, unix_time) == unix_time) return;
    witness.offsets.push_back(unix_time - steady);
    if (witness.offsets.size() > samples_kept) witness.offsets.pop_front();
  }

  Micros unix_time(Micros own, Micros steady) const {
    std::vector<Micros> times{own};
    for (const auto& [peer, witness] : witnesses_) times.push_back(witness.time(steady));
    // The only peer that it has heard may speak for one that it has not.
    if (times.size() == 2 && witnesses_.begin()->second.is_confirmed) times.push_back(times.back());
    std::ranges::sort(times);
    const Micros median = std::clamp(own, times[(times.size() - 1) / 2], times[times.size() / 2]);
    return std::abs(median - own) > tolerance ? median : own;
  }

  bool is_confirmed(Micros own, Micros steady) const {
    return std::ranges::any_of(
        witnesses_, [&](const auto& each) { return std::abs(each.second.time(steady) - own) <= tolerance; });
  }

 private:
  static constexpr std::size_t samples_kept = 4;

  struct Witness {
    Micros said = -1;
    bool is_confirmed = false;
    std::deque<Micros> offsets;

    // A delay only makes a clock seem behind.
    Micros time(Micros steady) const { return steady + std::ranges::max(offsets); }
  };

  std::map<std::uint32_t, Witness> witnesses_;
};

}  // namespace grove
