#include "protocol/collector/slow_sources.h"

namespace grove {

void SlowSources::observe(const Ledger& ledger, Round front, Micros now) {
  constexpr Micros sample_time = 2 * second;
  if (now < next_sample_) return;
  next_sample_ = now + sample_time;
  const Round usual_gain = front - std::min(front, front_);
  front_ = front;
  const LeaseTable& leases = ledger.leases().table();
  auto before = std::exchange(counts_, std::vector<Count>(leases.slot_count()));
  before.resize(leases.slot_count());
  std::set<SegmentId> slow;
  leases.for_each_active([&](const Lease& lease, LeaseTable::Slot slot) {
    const Round count = ledger.frontiers().round_count(ledger.frontiers().place_of(lease.first_starter));
    counts_[slot] = {lease.token, count};
    const Count earlier = before[slot];
    if (earlier.token != lease.token || count <= earlier.rounds) return;
    if (4 * (count - earlier.rounds) < 3 * usual_gain && count + usual_gain < front)
      slow.insert(lease.segment);
  });
  // A source that sends in batches may gain little once, but not twice running.
  segments_.clear();
  std::ranges::set_intersection(slow, std::exchange(suspects_, slow), std::back_inserter(segments_));
}

}  // namespace grove
