#include "upgrade/format_9/previews.h"

namespace grove::format_9 {

void SettledRepeats::append_to(std::vector<Repeat>& out, RoundRange within) const {
  within = common_rounds(within, {rounds.ranges().front().first, rounds.end()});
  if (within.empty()) return;
  for (const Repeat& repeat : *repeats) {
    const RoundRange part = common_rounds(repeat.rounds, within);
    if (!part.empty()) out.push_back({repeat.sensor, part, repeat.steps});
  }
}

}  // namespace grove::format_9
