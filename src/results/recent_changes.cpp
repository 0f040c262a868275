#include "results/recent_changes.h"

#include <algorithm>

namespace grove {

void RecentChanges::add(LogIndex index, RoundRange rounds) {
  const std::lock_guard lock(mutex_);
  changes_.push_back({index, rounds});
  if (changes_.size() <= max_ranges) return;
  forgotten_through_ = changes_.front().index;
  changes_.pop_front();
}

RoundSet RecentChanges::between(LogIndex after, LogIndex through) const {
  std::unique_lock lock(mutex_);
  if (after < forgotten_through_) return RoundSet({0, no_round});
  const auto first = std::ranges::upper_bound(changes_, after, {}, &Change::index);
  const std::vector<Change> found(
      first, std::ranges::upper_bound(first, changes_.end(), through, {}, &Change::index));
  lock.unlock();  // The event loop must not wait while they are sorted.
  RoundSet rounds;
  for (const Change& change : found) rounds.add(change.rounds);
  return rounds;
}

}  // namespace grove
