#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "protocol/ledger/frontiers.h"
#include "protocol/ledger/strays.h"

namespace grove {

// How far rounds have credibly come. On a campus that goes by the clock, a round is credible once its time
// has come, or a stated replay has passed it along with most sensors or all that are awaited. Any other
// campus may be in a replay that nobody has stated. There a round is also credible close after another
// credible one, or if most of the campus has reached it, with no dates and no leap that is in doubt. Other
// rounds are strays from a wrong clock: they are saved, but neither finality nor an edit leaps to them.
class Present {
 public:
  struct Outlook {
    Round clock_round = 0;
    Round slack = 0;
    std::optional<Round> timely_end;  // Of the rounds whose time has come, if the campus goes by the clock.
    std::size_t majority = 0;         // Of the sensors in service.
    const SensorSet& retired;         // These have no say, or an edit would give a sensor a second one.
    const RoundSet& dated;            // Nor have these ids, which are in no replay.
    Round replay_end = 0;             // How far stated replays have come.
  };

  Round round() const { return round_; }

  void on_taken(RoundRange rounds, const Outlook& outlook) {
    if (is_credible(is_by_clock(outlook) ? rounds.end : rounds.first, outlook)) trust(rounds.end);
  }
  // How far rounds may become final, if all who are waited for have closed those before `closed_below`.
  Round limit(Round closed_below, const Frontiers& frontiers, const Strays& strays, const Outlook& outlook) {
    trust(strays.end_before(outlook.clock_round + 1));
    if (!is_credible(std::max(closed_below, frontiers.highest()), outlook)) {
      const Round furthest = is_by_clock(outlook) ? outlook.replay_end : no_round;
      if (furthest > round_) trust(std::min(furthest, reached_by_most(frontiers, strays, outlook)));
    }
    if (outlook.timely_end) trust(std::min(closed_below, outlook.replay_end));
    if (is_credible(closed_below, outlook)) trust(closed_below);
    return std::min(closed_below, round_);
  }
  Round credible_until(const Outlook& outlook) const {
    return is_by_clock(outlook) ? *outlook.timely_end : std::max(round_, outlook.clock_round) + outlook.slack;
  }
  void trust(Round round) { round_ = std::max(round_, round); }

  GROVE_FIELDS(round_)

 private:
  bool is_by_clock(const Outlook& outlook) const { return round_ <= outlook.timely_end; }
  bool is_credible(Round round, const Outlook& outlook) const { return round <= credible_until(outlook); }
  Round reached_by_most(const Frontiers& frontiers, const Strays& strays, const Outlook& outlook) const {
    for (std::size_t left_out = 0;;) {
      const Round round = frontiers.reached_by(outlook.majority + left_out, outlook.retired);
      if (round <= round_) return round;
      const auto is_there = [&](SensorId id) {
        return frontiers.frontier(id) >= round && !outlook.retired.contains(id);
      };
      const auto is_doubted = [&](const auto& leap) {
        return !is_credible(leap.second, outlook) && is_there(leap.first) &&
               !outlook.dated.contains(leap.first);
      };
      std::size_t doubted = std::ranges::count_if(strays.doubted_leaps(), is_doubted);
      for (const RoundRange ids : outlook.dated.ranges()) {
        for (auto id = static_cast<SensorId>(ids.first); id < ids.end; ++id) doubted += is_there(id) ? 1 : 0;
      }
      if (std::exchange(left_out, doubted) == doubted) return round;
    }
  }

  Round round_ = 0;
};

}  // namespace grove
