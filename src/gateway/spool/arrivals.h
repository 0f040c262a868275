#pragma once

#include <span>
#include <utility>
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
  struct Run {
    Round first = 0;
    std::size_t offset = 0;  // Among the steps, where it may grow to `room`.
    std::uint32_t position = 0;
    std::uint32_t size = 0;
    std::uint32_t room = 0;
  };
  // A lease needs memory for its arrivals only while one batch is admitted. So the leases of a spool pass it
  // on to each other, and it stays in the processor's cache.
  class Spares {
   public:
    // For arrivals that are empty, like the next.
    void lend_to(Arrivals& arrivals);
    void take_from(Arrivals& arrivals);

   private:
    struct Buffers {
      std::vector<Run> runs;
      std::vector<std::uint64_t> steps;

      std::size_t bytes() const {
        return runs.capacity() * sizeof(Run) + steps.capacity() * sizeof(std::uint64_t);
      }
    };

    std::vector<Buffers> buffers_;
    std::size_t bytes_ = 0;
  };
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

  bool empty() const { return runs_.empty(); }
  // Calls visit(its first round) for each run, but only once for neighbours that start together.
  template <class Visit>
  void for_each_start(Visit visit) const {
    for (Round last = no_round; const Run& run : runs_) {
      if (std::exchange(last, run.first) != run.first) visit(run.first);
    }
  }

 private:
  // A long flush may come in several parts, which keep the shift of the first.
  struct Kept {
    Round shift = 0;
    Round until_passed = 0;

    bool operator==(const Kept&) const = default;
  };
  // How a run travels. The ranges are of indexes into its steps.
  struct Plan {
    struct Part {
      RoundRange indexes;
      Round shift = 0;
    };

    std::vector<Part> parts;
    bool has_spilled = false;  // Some of its rounds go into no row.
  };

  void extend(Run& run, Round first, std::span<const std::uint64_t> steps);
  void plan_run(const Run& run, const Rules& rules, std::vector<Addition>& rest, Plan& plan);
  void plan_late(const Run& run, Round count, const Rules& rules, std::vector<Addition>& rest, Plan& plan);
  void spill(const Run& run, RoundRange indexes, std::vector<Addition>& rest, Plan& plan) const;
  Round thrifty_shift(std::uint32_t position, Round behind, const Rules& rules);

  std::vector<Run> runs_;
  std::vector<std::uint64_t> steps_;
  std::vector<std::uint32_t> last_run_;  // By position. It may be stale.
  std::vector<Kept> kept_;               // By position.
};

}  // namespace grove::gateway
