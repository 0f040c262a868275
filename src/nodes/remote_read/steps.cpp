#include "nodes/remote_read/steps.h"

#include <algorithm>
#include <numeric>

namespace grove::remote_read {
namespace {

constexpr Micros minute = 60 * second;
// As many as Prometheus gives a graph.
constexpr Micros most_chosen_steps = 11'000;

Micros length_for(const ReadQuery& query) {
  if (query.range == 0 && query.step != 0) return query.step;
  const auto fits = [&](Micros length) { return (query.end - query.start) / length <= most_chosen_steps; };
  // So every range is made of whole steps.
  const Micros common = std::gcd(query.step, query.range);
  if (query.step != 0) return fits(common) ? common : std::min(query.step, query.range);
  for (const Micros length : {minute, 5 * minute, 60 * minute, 1440 * minute}) {
    if (common % length == 0 && fits(length)) return length;
  }
  return common != 0 ? common : 1440 * minute;
}

// Prometheus 3 starts a millisecond later than 2. A point just before an evaluation serves it, and one just
// after does not.
Micros first_evaluation(const ReadQuery& query, Micros lookback, Micros length) {
  if (query.step == 0 && query.range == 0) return query.end;
  const Micros time = query.start + (query.range != 0 ? query.range : lookback);
  const Micros earlier = time - millisecond;
  return earlier % second == 0 || (query.end - earlier) % length == 0 ? earlier : time;
}

}  // namespace

Steps::Steps(const ReadQuery& query, Micros lookback)
    : length(length_for(query)), lead(query.range != 0 ? millisecond : 0) {
  const Micros evaluation = first_evaluation(query, lookback, length);
  const Micros reach = query.range != 0 ? query.range - lead : evaluation - query.start;
  first_start = evaluation - (reach / length + 1) * length;
  count = std::max<Micros>(0, query.end - first_start) / length;
}

void Steps::narrow(Micros first, Micros end) {
  const auto steps_before = [&](Micros time) {
    return std::min<std::size_t>(count, std::max<Micros>(0, time - first_start) / length);
  };
  count = steps_before(end + length - 1);
  const std::size_t dropped = steps_before(first);
  first_start = start_of(dropped);
  count -= dropped;
}

}  // namespace grove::remote_read
