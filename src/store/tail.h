#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <memory>
#include <optional>

#include "store/levels.h"

namespace grove {
struct Partial;
}

namespace grove::store {

class PiecePool;
class TailMemory;
struct PackedRun;
struct Packing;

// Cells that are in no block yet. They lie in the order of the log, as packed runs of one series each, and
// every run is linked to the one before of its series.
// A copy is cheap, and keeps showing what there was: other threads may read it while the original grows.
// Only the original may be added to.
//
// Now and then a series gets a subtotal of its runs since the last one, so that readers can pass over them.
class Tail {
 public:
  // It takes no memory before its first cell.
  explicit Tail(std::shared_ptr<PiecePool> pool) : pool_(std::move(pool)) {}

  // Subtotals then end with the slots of level 1 where they can, as most windows do.
  void set_clock(RoundClock clock) { clock_ = clock; }
  // Adds the cell, which has a reading, to each of the rounds.
  void add(SeriesId series, RoundRange rounds, const Cell& cell);
  // Leaves out its waves. It also adds the readings of each round to `counts`, which has a place for each.
  // The thread's Crew helps with a large one. Nothing that a reader sees depends on that, nor does bytes().
  void add(const Partial& partial, std::span<std::uint64_t> counts);

  std::size_t bytes() const { return size_; }
  std::uint64_t cell_count() const { return cell_count_; }
  // It may be a few hundred too low.
  std::uint64_t most_cells_of_a_series() const { return most_cells_of_a_series_; }
  RoundRange rounds() const { return rounds_; }
  // No series of the family from this number on has a cell.
  SeriesId series_end(std::size_t family = 0) const { return families_[family].end; }
  // Those that have a cell, in order.
  std::vector<SeriesId> series() const;

  // Calls visit(run, its rounds among `rounds`), beginning with the last to be added. Runs may overlap, and
  // their cells add up. It first offers a subtotal that lies within `rounds`, and visits that one's runs only
  // if the answer is false.
  using VisitRun = absl::FunctionRef<bool(const PackedRun&, RoundRange)>;
  void for_each_run(SeriesId series, RoundRange rounds, VisitRun visit) const;
  // Visits the single cells with a reading, in no order. A round may come several times.
  void for_each(SeriesId series, RoundRange rounds, absl::FunctionRef<void(Round, const Cell&)> visit) const;
  std::optional<Round> first_round(SeriesId series, RoundRange rounds) const;
  std::optional<Round> last_round(SeriesId series, RoundRange rounds) const;
  // Replaces `out` with all of a series.
  void read(SeriesId series, Run& out) const;

 private:
  using Link = std::uint32_t;  // Where a run's label lies, or 0 for none.
  struct Label;
  struct OpenSubtotals;
  class Writer;

  struct Family {
    // By number. A copy may find links past its size.
    std::shared_ptr<std::vector<std::atomic<Link>>> newest;
    SeriesId end = 0;
    std::shared_ptr<OpenSubtotals> open;  // Only the original uses them.
  };

  // In tail_writing.cpp.
  void make_room_for(SeriesId series);
  Round end_of_run_from(Round round);
  void add_in_stripes(const Partial& partial, RoundRange rounds, std::span<std::uint64_t> counts);

  template <class Visit>
  void walk(SeriesId series, const RoundRange& rounds, Visit visit) const;
  Link newest(SeriesId series) const;

  std::shared_ptr<PiecePool> pool_;
  RoundClock clock_;
  RoundRange slot_;                     // The rounds of the slot of level 1 that was last added to.
  std::shared_ptr<TailMemory> memory_;  // The bytes below size_ never change.
  std::size_t size_ = 0;
  std::uint64_t cell_count_ = 0;
  std::uint64_t most_cells_of_a_series_ = 0;
  std::array<Family, family_count> families_;
  RoundRange rounds_;
};

}  // namespace grove::store
