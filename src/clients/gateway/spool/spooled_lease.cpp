#include "clients/gateway/spool/spooled_lease.h"

#include <utility>

#include "base/assert.h"

namespace grove::gateway {

void SpooledLease::hold(const HeldReading& reading) {
  if (reading.round < progress_.passed_below || reading.amendment != Amendment::none)
    return supplements_.push(reading);
  if (unsorted_rows_ > 0 || (!rows_.empty() && reading.round < rows_.back().round)) ++unsorted_rows_;
  rows_.push(reading);
}

std::span<const HeldReading> SpooledLease::rows_from(Round round) {
  if (unsorted_rows_ > 0) {
    // Merging from the back touches only the rows that the new ones overtake.
    const std::span<const HeldReading> tail = rows_.items().last(std::exchange(unsorted_rows_, 0));
    std::vector<HeldReading> newest(tail.begin(), tail.end());
    std::ranges::sort(newest, {}, &HeldReading::round);
    for (std::size_t sorted = rows_.size() - newest.size(); !newest.empty();) {
      HeldReading& last_free = rows_[sorted + newest.size() - 1];
      if (sorted > 0 && rows_[sorted - 1].round > newest.back().round) {
        last_free = rows_[--sorted];
      } else {
        last_free = newest.back();
        newest.pop_back();
      }
    }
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
  return {true, terms_.leaving, progress_, progress_.answered_supplements + supplements_.size(), rewinds_};
}

}  // namespace grove::gateway
