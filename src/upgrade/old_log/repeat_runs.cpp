#include "upgrade/old_log/repeat_runs.h"

#include <algorithm>
#include <utility>

namespace grove::old {

std::optional<std::uint64_t> RepeatRuns::at(Round round) const {
  if (round >= end()) return std::nullopt;
  const auto later = runs_.upper_bound(round);
  if (later == runs_.begin() || std::prev(later)->second.end <= round) return std::nullopt;
  return std::prev(later)->second.steps;
}

void RepeatRuns::set(Round round, std::uint64_t steps) {
  erase(round);
  const auto later = round >= end() ? runs_.end() : runs_.upper_bound(round);
  Run* const earlier = later == runs_.begin() ? nullptr : &std::prev(later)->second;
  if (earlier != nullptr && earlier->end == round && earlier->steps == steps) {
    ++earlier->end;
  } else {
    runs_.emplace_hint(later, round, Run{round + 1, steps});
  }
}

void RepeatRuns::erase(Round round) {
  if (!at(round)) return;
  const auto place = std::prev(runs_.upper_bound(round));
  if (place->second.end > round + 1) runs_.emplace_hint(std::next(place), round + 1, place->second);
  place->second.end = round;
  if (place->first == round) runs_.erase(place);
}

void RepeatRuns::forget_below(Round round) {
  while (!runs_.empty() && runs_.begin()->first < round) {
    auto run = runs_.extract(runs_.begin());
    run.key() = round;
    if (run.mapped().end > round) runs_.insert(runs_.begin(), std::move(run));
  }
}

Round RepeatRuns::first_from(Round round) const {
  if (at(round)) return round;
  const auto later = runs_.upper_bound(round);
  return later == runs_.end() ? no_round : later->first;
}

void decode(ByteReader& in, RepeatRuns& repeats) {
  repeats.runs_.clear();
  for (std::size_t left = in.count(); left > 0; --left) {
    const Round start = repeats.end();
    const auto rounds = decoded<RoundRange>(in);
    require_format(!rounds.empty() && rounds.end < no_round - start, "a run of repeats is out of range");
    repeats.runs_.emplace_hint(repeats.runs_.end(), start + rounds.first,
                               RepeatRuns::Run{start + rounds.end, in.number()});
  }
}

}  // namespace grove::old
