#include "protocol/collector/previews.h"

namespace grove {

void SettledRepeats::append_to(std::vector<Repeat>& out, RoundRange within) const {
  within = common_rounds(within, {rounds.ranges().front().first, rounds.end()});
  if (within.empty()) return;
  for (const Repeat& repeat : *repeats) {
    const RoundRange part = common_rounds(repeat.rounds, within);
    if (!part.empty()) out.push_back({repeat.sensor, part, repeat.steps});
  }
}

void Previews::for_each(RoundRange rounds, const IsWanted& is_wanted, const Visit& visit) const {
  std::vector<Repeat> found;
  const auto hand_over = [&](SeriesId series) {
    if (!found.empty()) visit(series, found);
    found.clear();
  };
  for (const auto& shelf : shelves_) {
    for (const auto& [token, lease] : *shelf) {
      const RoundRange shown = common_rounds(rounds, lease->shown);
      if (shown.empty()) continue;
      for (const auto& [series, sensors] : lease->series) {
        if (!is_wanted(series)) continue;
        for (const auto& [sensor, runs] : *sensors) append_runs(found, sensor, *runs, shown);
        hand_over(series);
      }
    }
  }
  for (const SettledRepeats& settled : *unwritten_) {
    if (is_wanted(settled.series)) settled.append_to(found, rounds);
    hand_over(settled.series);
  }
  revocable_->for_each(rounds, is_wanted, visit);
}

// Mostly its first sensor has all the rounds.
void Previews::OfLease::add_occupied(RoundSet& found, RoundRange rounds, const IsWanted& is_wanted) const {
  rounds = common_rounds(rounds, shown);
  for (const auto& [id, sensors] : series) {
    if (rounds.empty()) return;
    if (!is_wanted(id)) continue;
    for (const auto& [sensor, runs] : *sensors) {
      rounds.first = found.first_missing(rounds.first);
      if (rounds.empty()) return;
      runs->for_each(rounds, [&](RoundRange run, std::uint64_t) { found.add(run); });
    }
  }
}

RoundSet Previews::occupied(RoundRange rounds, const IsWanted& is_wanted) const {
  RoundSet found;
  for (const auto& shelf : shelves_) {
    for (const auto& [token, lease] : *shelf) lease->add_occupied(found, rounds, is_wanted);
  }
  for (const SettledRepeats& settled : *unwritten_) {
    if (is_wanted(settled.series)) found.add_all(intersection(settled.rounds, RoundSet(rounds)));
  }
  revocable_->for_each(rounds, is_wanted, [&](SeriesId, std::span<const Repeat> repeats) {
    for (const Repeat& repeat : repeats) found.add(repeat.rounds);
  });
  return found;
}

}  // namespace grove
