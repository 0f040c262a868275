#pragma once

#include <span>
#include <vector>

#include "base/codec.h"
#include "clients/gateway/spool/row_store.h"
#include "clients/gateway/spool/wave_ladder.h"

namespace grove::gateway {

// A repeat that has been sent can be taken back, and another reading put in its place.
enum class Amendment : std::uint8_t { none, withdrawal, replacement, provisional, last = provisional };

struct HeldReading {
  Round round = 0;
  std::uint32_t position = 0;  // Among the lease's sensors.
  std::uint64_t steps = 0;
  bool is_repeat = false;  // Of a held value that has counted before, so it gets no verdict.
  Amendment amendment = Amendment::none;

  bool operator==(const HeldReading&) const = default;
  GROVE_FIELDS(round, position, steps, is_repeat, amendment)
};

inline void append_readings(const RowStore::Slice& slice, std::vector<HeldReading>& readings) {
  slice.for_each([&](Round row, std::uint64_t steps) {
    readings.push_back({row - slice.strip.shift, slice.strip.position, steps, slice.strip.is_repeat});
  });
}

// Gathers a lease's new readings into a run for each sensor, and then chooses the row that carries each: its
// own if that is still open, and otherwise a later one, by the ladder.
class Arrivals {
 public:
  struct Rules {
    Round passed_below = 0;
    WaveLadder ladder;
    // Otherwise each reading takes the first row that it can, and a flush of ten seconds is ten waves for one
    // second. With thrift a sensor's flush stays in one wave, and takes as long to leave as it took to
    // gather. Links then carry a record for each habit of senders, and not for each second of lateness.
    bool is_thrifty = false;
    std::size_t unanswered_supplements = 0;
    Round waves_from = 0;  // Late readings of earlier rounds are supplements.
  };

  // Takes steps, or no_reading, for the rounds from `first` on.
  void add(std::uint32_t position, Round first, std::span<const std::uint64_t> steps, bool is_repeat);
  // Moves all into the rows, and returns those that no row should carry.
  std::vector<HeldReading> place(const Rules& rules, RowStore& rows);

  bool empty() const { return run_count_ == 0; }
  // Calls visit(its first round) for each run.
  template <class Visit>
  void for_each_start(Visit visit) const {
    for (const Run& run : std::span(runs_).first(run_count_)) visit(run.first);
  }

 private:
  struct Run {
    StripHead head;
    Round first = 0;
    std::vector<std::uint64_t> steps;
  };
  // A long flush may come in several parts, which keep the shift of the first.
  struct Kept {
    Round shift = 0;
    Round until_passed = 0;
  };

  void place_late(StripHead head, Round first, std::span<const std::uint64_t> steps, const Rules& rules,
                  RowStore& rows, std::vector<HeldReading>& rest);
  Round thrifty_shift(std::uint32_t position, Round behind, const Rules& rules);

  std::vector<Run> runs_;  // Those past run_count_ only keep their memory.
  std::size_t run_count_ = 0;
  std::vector<std::size_t> last_run_;  // By position. It may be stale.
  std::vector<Kept> kept_;             // By position.
};

}  // namespace grove::gateway
