#include "clients/gateway/spool/spooled_lease.h"

#include <utility>

#include "base/assert.h"

namespace grove::gateway {

void SpooledLease::gather(std::uint32_t position, Round first, std::span<const std::uint64_t> steps,
                          bool is_repeat) {
  arrivals_.add(position, first, steps, is_repeat);
  arrived_count_ += steps.size();
  oldest_arrived_ = std::min(oldest_arrived_, first);
}

std::size_t SpooledLease::early_reading_count() const {
  std::size_t count = 0;
  rows_.for_each({ended_.value_or(no_round), no_round},
                 [&](const RowStore::Slice& slice) { count += slice.strip.shift == 0 ? slice.size() : 0; });
  return count;
}

std::vector<HeldReading> SpooledLease::place(std::optional<Round> ended) {
  if (ended)
    arrivals_.for_each_start(
        [&](Round first) { habits_.note_run(first, *ended, ladder().rounds_per_second()); });
  arrived_count_ = 0;
  oldest_arrived_ = no_round;
  return arrivals_.place({progress_.passed_below, is_ahead() || avoids_waves_ ? WaveLadder(never) : ladder(),
                          is_thrifty_ && !terms_.leaving, supplements_.size(), waves_from_},
                         rows_);
}

std::vector<HeldReading> SpooledLease::row_readings() const {
  std::vector<HeldReading> readings;
  const auto list = [&](const RowStore::Slice& slice) { append_readings(slice, readings); };
  rows_.for_each({0, no_round}, list);
  RowStore unplaced;
  Arrivals(arrivals_).place({.ladder = ladder()}, unplaced);
  unplaced.for_each({0, no_round}, list);
  std::ranges::sort(readings, {},
                    [](const HeldReading& reading) { return std::pair(reading.round, reading.position); });
  return readings;
}

std::vector<HeldReading> SpooledLease::remove_late(
    const std::function<bool(Round row, Round round)>& matches) {
  std::vector<HeldReading> removed;
  rows_.for_each({0, no_round}, [&](const RowStore::Slice& slice) {
    const Strip& strip = slice.strip;
    slice.for_each([&](Round row, std::uint64_t steps) {
      if (strip.shift > 0 && matches(row, row - strip.shift))
        removed.push_back({row - strip.shift, strip.position, steps, strip.is_repeat});
    });
  });
  rows_.drop_late(matches);
  return removed;
}

void SpooledLease::advance(const LeaseProgress& progress) {
  GROVE_ASSERT(progress.passed_below >= progress_.passed_below &&
               progress.sealed_below >= progress_.sealed_below);
  GROVE_ASSERT(std::max(progress.sealed_below, progress.answered_below) <= progress.passed_below);
  GROVE_ASSERT(progress.answered_supplements >= progress_.answered_supplements);
  GROVE_ASSERT(progress.promised_below >= progress_.promised_below &&
               progress.promised_below <= progress.sealed_below);
  if (progress.answered_below > progress_.answered_below) rows_.drop_before(progress.answered_below);
  supplements_.pop(
      std::min(supplements_.size(), progress.answered_supplements - progress_.answered_supplements));
  progress_ = progress;
}

SpooledLease::Durable SpooledLease::current() const {
  return {true,     terms_.leaving,   progress_, progress_.answered_supplements + supplements_.size(),
          rewinds_, terms_.may_return};
}

}  // namespace grove::gateway
