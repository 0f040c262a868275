#pragma once

#include <span>
#include <vector>

#include "base/codec.h"
#include "gateway/spool/row_store.h"
#include "gateway/spool/wave_ladder.h"
#include "protocol/source/supplement_queue.h"

namespace grove::gateway {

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
    Round rows_end = no_round;
  };

  // Takes steps, or no_reading, for the rounds from `first` on.
  void add(std::uint32_t position, Round first, std::span<const std::uint64_t> steps);
  // Moves all into the rows, and returns those that no row should carry.
  std::vector<Addition> place(const Rules& rules, RowStore& rows);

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
                  RowStore& rows, std::vector<Addition>& rest);
  Round thrifty_shift(std::uint32_t position, Round behind, const Rules& rules);

  std::vector<Run> runs_;  // Those past run_count_ only keep their memory.
  std::size_t run_count_ = 0;
  std::vector<std::size_t> last_run_;  // By position. It may be stale.
  std::vector<Kept> kept_;             // By position.
};

}  // namespace grove::gateway
