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

void SpooledLease::add_to(DeliveryHistory& history, Round rows_end, std::uint64_t supplements_end) const {
  const auto is_held = [&](std::uint32_t position) {
    return holds_.values().contains(terms_.sensors[position]);
  };
  const auto add_waves = [&](const RowStore::Slice& slice) {
    const Strip& strip = slice.strip;
    if (strip.shift == 0 || !is_held(strip.position)) return;
    slice.for_each(
        [&](Round row, std::uint64_t) { history.add_wave(strip.position, strip.shift, row - strip.shift); });
  };
  rows_end == no_round ? rows_.skim(add_waves)
                       : rows_.for_each({progress_.answered_below, rows_end}, add_waves);
  for (std::uint64_t number = progress_.answered_supplements; number < supplements_end; ++number) {
    const HeldReading& reading = supplements()[number - progress_.answered_supplements];
    if (is_held(reading.position)) history.add(number, reading);
  }
}

std::optional<UndoneCells> SpooledLease::undone_cells(const LeaseProgress& collector,
                                                      RoundSet later_rows) const {
  if (!history_) return std::nullopt;
  later_rows.add({0, collector.answered_below});
  return history_->undone_since(
      history_->present(), {std::move(later_rows), collector.answered_supplements, collector.sealed_below},
      terms_.sensors.size());
}

std::optional<DeliveryHistory> SpooledLease::history_to_bequeath() const {
  std::optional<DeliveryHistory> history = history_;
  if (!history || !terms_.binds()) return history;
  history->forget_before(progress_.sealed_below);
  history->end_lease(terms_.lineage.pedigree.incarnation(), progress_.answered_supplements,
                     terms_.sensor_set());
  return history;
}

std::optional<DeliveryHistory> SpooledLease::history_with_unanswered() const {
  std::optional<DeliveryHistory> history = history_;
  if (!history) return history;
  add_to(*history, no_round, progress_.answered_supplements + supplements_.size());
  history->forget_before(progress_.sealed_below);
  return history;
}

SpooledLease::Durable SpooledLease::current() const {
  return {true,     terms_.leaving,   progress_, progress_.answered_supplements + supplements_.size(),
          rewinds_, terms_.may_return};
}

}  // namespace grove::gateway
