#include "model/readings/repeat_runs.h"

#include <utility>

namespace grove {

std::uint64_t RepeatRuns::at(Round round) const {
  const auto run = runs_.upper_bound(round);
  return run != runs_.end() && run->second.first <= round ? run->second.steps : no_reading;
}

void RepeatRuns::split_at(Round round) {
  const auto run = runs_.upper_bound(round);
  if (run != runs_.end() && run->second.first < round)
    runs_.emplace_hint(run, round, Run{std::exchange(run->second.first, round), run->second.steps});
}

void RepeatRuns::join_at(Round round) {
  const auto earlier = runs_.find(round);
  if (earlier == runs_.end() || at(round) != earlier->second.steps) return;
  std::next(earlier)->second.first = earlier->second.first;
  runs_.erase(earlier);
}

void RepeatRuns::set(RoundRange rounds, std::uint64_t steps) {
  if (rounds.empty()) return;
  split_at(rounds.first);
  split_at(rounds.end);
  runs_.erase(runs_.upper_bound(rounds.first), runs_.upper_bound(rounds.end));
  if (steps == no_reading) return;
  runs_[rounds.end] = {rounds.first, steps};
  join_at(rounds.first);
  join_at(rounds.end);
}

RoundRange RepeatRuns::differing(RoundRange rounds, std::uint64_t steps) const {
  RoundRange found;
  Round next = rounds.first;
  const auto compare_until = [&](Round end, std::uint64_t value) {
    if (next < end && value != steps) found = {found.empty() ? next : found.first, end};
    next = end;
  };
  for_each(rounds, [&](RoundRange run, std::uint64_t value) {
    compare_until(run.first, no_reading);
    compare_until(run.end, value);
  });
  compare_until(rounds.end, no_reading);
  return found;
}

}  // namespace grove
