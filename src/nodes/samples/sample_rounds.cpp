#include "nodes/samples/sample_rounds.h"

#include "results/kept_rounds.h"
#include "store/levels.h"

namespace grove {

SampleRounds::SampleRounds(const View& view)
    : view_(view),
      stored_{edge_from(view, first_kept(view, store::hour)), std::max(view.first_round, view.reached)},
      minutes_from_(first_kept(view, store::minute)) {}

RoundRange SampleRounds::between(promql::Millis first, promql::Millis last) const {
  const auto edge_at = [&](promql::Millis time) {
    return edge_from(
        view_, std::clamp(view_.timeline->first_round_at(time * millisecond), stored_.first, stored_.end));
  };
  return {edge_at(first), edge_at(last + 1)};
}

RoundRange SampleRounds::first_sample(RoundRange rounds) const {
  return {rounds.first, edge_from(view_, rounds.first + 1)};
}

RoundRange SampleRounds::last_sample(RoundRange rounds) const {
  return {edge_until(view_, rounds.end - 1), rounds.end};
}

RoundRange SampleRounds::single_rounds(RoundRange rounds) const {
  return {std::clamp(view_.first_round, rounds.first, rounds.end), rounds.end};
}

Round SampleRounds::sample_count(RoundRange rounds) const {
  const auto count_in = [&](RoundRange kept, Micros length) {
    const Round each = std::max<Round>(1, length / view_.timeline->period);
    return (store::intersection(rounds, kept).size() + each - 1) / each;
  };
  return count_in({0, minutes_from_}, store::hour) +
         count_in({minutes_from_, view_.first_round}, store::minute) + single_rounds(rounds).size();
}

void SampleRounds::divide(RoundRange rounds, std::size_t count, std::vector<RoundRange>& out) const {
  const Round last = last_sample(rounds).first;
  const Round length = (last - rounds.first) / (count - 1) + 1;
  for (Round first = rounds.first; first < last; first = out.back().end)
    out.push_back({first, std::min(last, edge_from(view_, first + length))});
  out.push_back({last, rounds.end});
}

}  // namespace grove
