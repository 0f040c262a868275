#pragma once

#include <algorithm>
#include <utility>

#include "upgrade/format_8/frontiers.h"
#include "upgrade/format_8/unchanged.h"

namespace grove::format_8 {

// How far rounds have credibly come. Replays run faster than the clock, so the clock cannot say. A round is
// credible if it is close behind or after the clock's or another credible one, or if most of the campus has
// reached it without a leap that is in doubt. Others are strays from a wrong clock: they are saved, but
// finality does not leap to them.
class Present {
 public:
  struct Outlook {
    Round clock_round = 0;
    Round slack = 0;
    std::size_t majority = 0;  // Of the sensors in service.
    const SensorSet& retired;  // These have no say, or an edit would give a sensor a second one.
  };

  Round round() const { return round_; }

  void on_taken(RoundRange rounds, const Outlook& outlook) {
    if (is_credible(rounds.first, outlook)) round_ = std::max(round_, rounds.end);
  }
  // How far rounds may become final, if all who are waited for have closed those before `closed_below`.
  Round limit(Round closed_below, const Frontiers& frontiers, const Strays& strays, const Outlook& outlook) {
    if (!is_credible(std::max(closed_below, frontiers.highest()), outlook))
      round_ = std::max(round_, reached_by_most(frontiers, strays, outlook));
    if (is_credible(closed_below, outlook)) round_ = std::max(round_, closed_below);
    return std::min(closed_below, round_);
  }
  Round credible_until(const Outlook& outlook) const {
    return std::max(round_, outlook.clock_round) + outlook.slack;
  }
  void trust(Round round) { round_ = std::max(round_, round); }

  GROVE_FIELDS(round_)

 private:
  bool is_credible(Round round, const Outlook& outlook) const { return round <= credible_until(outlook); }
  Round reached_by_most(const Frontiers& frontiers, const Strays& strays, const Outlook& outlook) const {
    for (std::size_t left_out = 0;;) {
      const Round round = frontiers.reached_by(outlook.majority + left_out, outlook.retired);
      if (round <= round_) return round;
      const auto is_doubted = [&](const auto& leap) {
        return !is_credible(leap.second, outlook) && frontiers.frontier(leap.first) >= round &&
               !outlook.retired.contains(leap.first);
      };
      const std::size_t doubted = std::ranges::count_if(strays.doubted_leaps(), is_doubted);
      if (std::exchange(left_out, doubted) == doubted) return round;
    }
  }

  Round round_ = 0;
};

}  // namespace grove::format_8
