#include "protocol/collector/slow_sources.h"

namespace grove {

void SlowSources::observe(const Ledger& ledger, Round front, Micros now) {
  constexpr Micros sample_time = 2 * second;
  if (now < next_sample_) return;
  next_sample_ = now + sample_time;
  const Round usual_gain = front - std::min(front, front_);
  front_ = front;
  const auto before = std::exchange(counts_, {});
  std::set<SegmentId> slow;
  counts_.reserve(before.size());
  auto earlier = before.begin();
  for (const auto& [token, lease] : ledger.leases().active()) {
    const Round count = ledger.frontiers().round_count(ledger.frontiers().place_of(lease.first_starter));
    counts_.emplace_back(token, count);
    while (earlier != before.end() && earlier->first < token) ++earlier;
    if (earlier == before.end() || earlier->first != token || count <= earlier->second) continue;
    if (4 * (count - earlier->second) < 3 * usual_gain && count + usual_gain < front)
      slow.insert(lease.segment);
  }
  // A source that sends in batches may gain little once, but not twice running.
  segments_.clear();
  std::ranges::set_intersection(slow, std::exchange(suspects_, slow), std::back_inserter(segments_));
}

}  // namespace grove
