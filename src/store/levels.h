#pragma once

#include <array>

#include "base/round_clock.h"
#include "store/cells.h"

namespace grove::store {

inline constexpr Micros minute = 60 * second;
inline constexpr Micros hour = 60 * minute;
inline constexpr Micros day = 24 * hour;
inline constexpr std::size_t max_levels = 5;

// How long each resolution is kept. A coarser one is kept at least as long as a finer one.
struct Retention {
  Micros rounds = never;
  Micros minutes = never;
  Micros hours = never;
};

// The first round that each resolution must keep.
struct Horizon {
  Round rounds = 0;
  Round minutes = 0;
  Round hours = 0;

  // Nothing before it is answered.
  Round earliest() const { return std::min({rounds, minutes, hours}); }
  bool operator==(const Horizon&) const = default;
  GROVE_FIELDS(rounds, minutes, hours)
};

// The resolutions at which every reading is kept. Level 0 has the rounds. The others have the rounds that
// start in the same 5 seconds, minute, hour or day of UTC, unless those are too few to be worth the space.
class Levels {
 public:
  explicit Levels(RoundClock clock);

  std::size_t count() const { return lengths_.size() + 1; }
  Micros length(std::size_t level) const { return level == 0 ? period_ : lengths_[level - 1]; }

  Slot slot_of(std::size_t level, Round round) const;
  Round first_round(std::size_t level, Slot slot) const;
  RoundRange rounds_of(std::size_t level, SlotRange slots) const {
    return {first_round(level, slots.first), first_round(level, slots.end)};
  }
  // The slots that lie wholly within the rounds. Its end may come before its start.
  SlotRange whole_slots(std::size_t level, RoundRange rounds) const;

  // A level stands in for the coarser resolutions that are left out, so it is kept as long as they would be.
  Micros kept_for(std::size_t level, const Retention& retention) const;
  // It starts a slot of the next level, which thus takes over without a gap.
  Round kept_from(std::size_t level, const Horizon& horizon) const;

  // How many of rounds, minutes and hours are finer than the next level.
  std::size_t resolutions_served(std::size_t level) const;

 private:
  Micros period_;
  Micros phase_;  // From midnight to the start of round 0.
  std::span<const Micros> lengths_;
};

}  // namespace grove::store
