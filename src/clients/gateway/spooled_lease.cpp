#include "clients/gateway/spooled_lease.h"

#include <utility>

#include "base/assert.h"

namespace grove::gateway {

void SpooledLease::hold(const HeldReading& reading) {
  if (reading.round < progress_.passed_below) return supplements_.push(reading);
  if (unsorted_rows_ > 0 || (!rows_.empty() && reading.round < rows_.back().round)) ++unsorted_rows_;
  rows_.push(reading);
}

std::span<const HeldReading> SpooledLease::rows_from(Round round) {
  if (unsorted_rows_ > 0) {
    const std::span<HeldReading> all(&rows_.front(), rows_.size());
    const std::span<HeldReading> newest = all.last(std::exchange(unsorted_rows_, 0));
    const auto middle = all.end() - std::ssize(newest);
    std::ranges::sort(newest, {}, &HeldReading::round);
    const auto overlap =
        std::ranges::upper_bound(all.begin(), middle, middle->round, {}, &HeldReading::round);
    std::ranges::inplace_merge(overlap, middle, all.end(), {}, &HeldReading::round);
  }
  const std::span<const HeldReading> rows = rows_.items();
  return {std::ranges::lower_bound(rows, round, {}, &HeldReading::round), rows.end()};
}

void SpooledLease::advance(const LeaseProgress& progress) {
  GROVE_ASSERT(progress.passed_below >= progress_.passed_below &&
               progress.sealed_below >= progress_.sealed_below);
  GROVE_ASSERT(std::max(progress.sealed_below, progress.answered_below) <= progress.passed_below);
  GROVE_ASSERT(progress.answered_supplements >= progress_.answered_supplements);
  if (progress.answered_below > progress_.answered_below)
    rows_.pop(rows_.size() - rows_from(progress.answered_below).size());
  supplements_.pop(
      std::min(supplements_.size(), progress.answered_supplements - progress_.answered_supplements));
  progress_ = progress;
}

SpooledLease::Durable SpooledLease::current() const {
  return {true, terms_.leaving, progress_, progress_.answered_supplements + supplements_.size()};
}

}  // namespace grove::gateway
