#include "model/moments/partial.h"

#include "base/assert.h"

namespace grove {

Partial slice(const Partial& partial, RoundRange rounds) {
  GROVE_ASSERT(!rounds.empty() && partial.rounds.first <= rounds.first && rounds.end <= partial.rounds.end);
  Partial part{rounds, partial.cover};
  const auto first = static_cast<std::uint32_t>(rounds.first - partial.rounds.first);
  const std::uint32_t end = first + part.round_count();
  for (const Skip& skip : partial.skips) {
    if (skip.first < end && skip.end > first)
      part.skips.push_back(
          {skip.sensor, std::max(skip.first, first) - first, std::min(skip.end, end) - first});
  }
  std::vector<Sums> all;
  for_each_record(partial, [&](std::size_t, std::uint32_t, Uint128 sum, Uint128 sum_squares) {
    all.push_back({sum, sum_squares});
  });
  pack_records(part, [&](std::size_t series, std::uint32_t offset) {
    return all[series * partial.round_count() + first + offset];
  });
  return part;
}

}  // namespace grove
