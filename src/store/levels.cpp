#include "store/levels.h"

#include "base/assert.h"

namespace grove::store {
namespace {

// Both are part of the format.
constexpr std::array<Micros, max_levels - 1> rollup_lengths{5 * second, minute, hour, day};
constexpr Micros min_rounds_per_slot = 16;

// A query does several of these for each window, and one of 128 bits takes many times as long.
Uint128 divide(Uint128 number, std::uint64_t divisor) {
  return number >> 64 == 0 ? static_cast<std::uint64_t>(number) / divisor : number / divisor;
}

}  // namespace

Levels::Levels(RoundClock clock)
    : period_(clock.period), phase_(clock.origin_unix % day), lengths_(rollup_lengths) {
  GROVE_ASSERT(clock.period > 0 && clock.origin_unix >= 0);
  while (!lengths_.empty() && lengths_.front() / period_ < min_rounds_per_slot)
    lengths_ = lengths_.subspan(1);
}

Slot Levels::slot_of(std::size_t level, Round round) const {
  return level == 0 ? round : static_cast<Slot>(divide(Uint128{round} * period_ + phase_, length(level)));
}

Round Levels::first_round(std::size_t level, Slot slot) const {
  if (level == 0) return slot;
  const Uint128 time = std::max<Uint128>(Uint128{slot} * length(level), phase_) - phase_;
  return static_cast<Round>(std::min<Uint128>(divide(time + period_ - 1, period_), no_round));
}

SlotRange Levels::whole_slots(std::size_t level, RoundRange rounds) const {
  return {rounds.first == 0 ? slot_of(level, 0) : slot_of(level, rounds.first - 1) + 1,
          slot_of(level, rounds.end)};
}

std::size_t Levels::resolutions_served(std::size_t level) const {
  const Micros next = level + 1 < count() ? length(level + 1) : never;
  return next <= minute ? 1 : next <= hour ? 2 : 3;
}

Micros Levels::kept_for(std::size_t level, const Retention& retention) const {
  const std::array times{retention.rounds, retention.minutes, retention.hours};
  return std::ranges::max(std::span(times).first(resolutions_served(level)));
}

Round Levels::kept_from(std::size_t level, const Horizon& horizon) const {
  const std::array firsts{horizon.rounds, horizon.minutes, horizon.hours};
  const Round first = std::ranges::min(std::span(firsts).first(resolutions_served(level)));
  const std::size_t next = std::min(level + 1, count() - 1);
  return first_round(next, slot_of(next, first));
}

}  // namespace grove::store
