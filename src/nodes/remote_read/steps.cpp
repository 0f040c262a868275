#include "nodes/remote_read/steps.h"

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "base/errors.h"

namespace grove::remote_read {
namespace {

constexpr Micros minute = 60 * second;
// As many as Prometheus gives a graph.
constexpr Micros most_chosen_steps = 11'000;

// From 0 to below `period`, also for a negative time.
Micros phase_of(Micros time, Micros period) { return (time % period + period) % period; }

Micros period_for(const ReadQuery& query) {
  if (query.step != 0) return query.step;
  if (query.range != 0) return query.range;
  for (const Micros length : {minute, 5 * minute, 60 * minute}) {
    if ((query.end - query.start) / length <= most_chosen_steps) return length;
  }
  return 1440 * minute;
}

// Prometheus 3 starts a millisecond later than 2. A point just before an evaluation serves it, and one just
// after does not.
Micros first_evaluation(const ReadQuery& query, Micros lookback, Micros period) {
  if (query.step == 0 && query.range == 0) return query.end;
  const Micros time = query.start + (query.range != 0 ? query.range : lookback);
  const Micros earlier = time - millisecond;
  return earlier % second == 0 || (query.end - earlier) % period == 0 ? earlier : time;
}

// Where in each period Prometheus may evaluate. A graph goes on from its start, but a subquery goes by
// multiples of its step, and the request does not say which of the two it is.
std::vector<Micros> evaluation_phases(const ReadQuery& query, Micros lookback, Micros period) {
  const Micros of_graph = phase_of(first_evaluation(query, lookback, period), period);
  if (query.step == 0 || of_graph == 0) return {of_graph};
  return {of_graph, 0};
}

// Those that end at this phase, within the query's times.
Steps ending_at(Micros phase, Micros length, Micros period, const ReadQuery& query) {
  const Micros first_end = query.start + phase_of(phase - query.start, period);
  const Micros count = first_end > query.end ? 0 : (query.end - first_end) / period + 1;
  return {first_end - length, length, period, static_cast<std::size_t>(count)};
}

// The phases at which a range starts or ends. A step's point lies strictly inside it, so no two may be only a
// millisecond apart.
std::set<Micros> edges_of_ranges(std::span<const Micros> evaluations, Micros range, Micros period) {
  std::set<Micros> edges;
  for (const Micros evaluation : evaluations) {
    for (const Micros edge : {evaluation, phase_of(evaluation - range, period)}) {
      const bool is_crowded = period == millisecond || edges.contains(phase_of(edge - millisecond, period)) ||
                              edges.contains(phase_of(edge + millisecond, period));
      if (!is_crowded) edges.insert(edge);
      if (is_crowded && evaluation == evaluations.front())
        throw UserError("ranges that start or end a millisecond apart cannot be told apart: change the step");
    }
  }
  return edges;
}

}  // namespace

Micros Steps::end_after(Micros time) const { return time + 1 + phase_of(end_of(0) - time - 1, period); }

void Steps::narrow(Micros first, Micros end) {
  const auto starting_before = [&](Micros time) {
    return std::min<std::size_t>(count, std::max<Micros>(0, time - first_start + period - 1) / period);
  };
  count = starting_before(end);
  const std::size_t dropped = starting_before(first - length + 1);
  first_start = start_of(dropped);
  count -= dropped;
}

std::vector<Steps> steps_of(const ReadQuery& query, Micros lookback) {
  const Micros period = period_for(query);
  const std::vector<Micros> evaluations = evaluation_phases(query, lookback, period);
  std::vector<Steps> all;
  if (query.range == 0) {
    for (const Micros phase : evaluations) all.push_back(ending_at(phase, period, period, query));
    return all;
  }
  const std::set<Micros> edges = edges_of_ranges(evaluations, query.range, period);
  Micros start = *edges.rbegin() - period;
  for (const Micros end : edges) {
    const Micros length = end - std::exchange(start, end);
    const auto reaches = [&](Micros phase) { return phase_of(phase - end, period) + length <= query.range; };
    if (std::ranges::none_of(evaluations, reaches)) continue;
    all.push_back(ending_at(end, length, period, query));
    all.back().narrow(query.start, query.end);
  }
  return all;
}

}  // namespace grove::remote_read
