#include "upgrade/format_9/repeat_runs.h"

#include <boost/container/static_vector.hpp>

namespace grove::format_9 {

std::uint64_t RepeatRuns::at(Round round) const {
  const auto run = ending_after(round);
  return run != runs_.end() && run->first <= round ? run->steps : no_reading;
}

void RepeatRuns::set(RoundRange rounds, std::uint64_t steps) {
  if (rounds.empty()) return;
  // Those that only touch the rounds are replaced too, since they may join the new one.
  const auto first = std::ranges::lower_bound(runs_, rounds.first, {}, &Run::end);
  const auto end = std::ranges::upper_bound(first, runs_.end(), rounds.end, {}, &Run::first);
  boost::container::static_vector<Run, 3> fresh;
  const auto add = [&](const Run& run) {
    if (run.first >= run.end || run.steps == no_reading) return;
    if (fresh.empty() || fresh.back().end != run.first || fresh.back().steps != run.steps)
      fresh.push_back(run);
    fresh.back().end = run.end;
  };
  if (first != end) add({.end = rounds.first, .first = first->first, .steps = first->steps});
  add({.end = rounds.end, .first = rounds.first, .steps = steps});
  if (first != end) add({.end = end[-1].end, .first = rounds.end, .steps = end[-1].steps});
  runs_.insert(runs_.erase(first, end), fresh.begin(), fresh.end());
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

void decode(ByteReader& in, RepeatRuns& runs) {
  decode(in, runs.runs_);
  Round end = 0;
  for (const RepeatRuns::Run& run : runs.runs_) {
    require_format(end <= run.first && run.first < run.end, "runs of repeats are out of order");
    end = run.end;
  }
}

}  // namespace grove::format_9
