#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <memory>
#include <optional>

#include "store/levels.h"

namespace grove::store {

// Cells that are in no block yet, in the order of the log, each linked to the one before of its series.
// A copy is cheap, and keeps showing what there was: other threads may read it while the original grows.
// Only the original may be added to.
//
// Now and then a series gets a subtotal of its cells since the last one, so that readers can pass over them.
class Tail {
 public:
  // It makes room for that many bytes at the first cell, and grows past them if it must.
  explicit Tail(std::size_t expected_bytes = 0) : expected_words_(expected_bytes / sizeof(Word)) {}

  // Subtotals then end with the slots of level 1 where they can, as most windows do.
  void set_clock(RoundClock clock) { clock_ = clock; }
  void add(SeriesId series, Round round, const Cell& cell);

  std::size_t bytes() const { return size_ * sizeof(Word); }
  RoundRange rounds() const { return rounds_; }
  // No series of the family from this number on has a cell.
  SeriesId series_end(std::size_t family = 0) const { return families_[family].end; }
  // Those that have a cell, in order.
  std::vector<SeriesId> series() const;

  // The last to be added comes first. A round may come several times, and its cells add up.
  void for_each(SeriesId series, RoundRange rounds, absl::FunctionRef<void(Round, const Cell&)> visit) const;
  // The same, but it first offers a subtotal that lies within `rounds`, and visits its cells only if that is
  // declined. The subtotal's first and last round each have a cell.
  using TakeSubtotal = absl::FunctionRef<bool(RoundRange, const Cell&)>;
  void for_each(SeriesId series, RoundRange rounds, absl::FunctionRef<void(Round, const Cell&)> visit,
                TakeSubtotal take_subtotal) const;
  std::optional<Round> first_round(SeriesId series, RoundRange rounds) const;
  std::optional<Round> last_round(SeriesId series, RoundRange rounds) const;
  // Replaces `out` with all of a series.
  void read(SeriesId series, Run& out) const;

 private:
  using Word = std::uint64_t;
  using Link = std::uint32_t;  // One more than the index of a record's first word, or 0 for none.
  struct Record;
  struct Span;
  struct OpenSubtotals;

  struct Family {
    void renew(std::size_t least_size);

    std::shared_ptr<std::vector<std::atomic<Link>>>
        newest;  // By number. A copy may find links past its size.
    SeriesId end = 0;
    std::shared_ptr<OpenSubtotals> open;  // Only the original uses them.
  };

  void make_room(SeriesId series, std::size_t words);
  void add_to_subtotal(SeriesId series, Round round, const Cell& cell);
  void put_record(SeriesId series, Round round, const Cell& cell, const Span* subtotal);
  // Calls visit(link, its rounds) for the cells and subtotals within `rounds`, which it may narrow. It
  // returns whether it has no need of a subtotal's cells.
  template <class Visit>
  void walk(SeriesId series, const RoundRange& rounds, Visit visit) const;
  Link newest(SeriesId series) const;
  Record record_at(Link link) const;
  Cell cell_at(Link link) const;

  std::size_t expected_words_;
  RoundClock clock_;
  std::shared_ptr<Word[]> words_;  // Those below size_ never change.
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
  std::array<Family, family_count> families_;
  RoundRange rounds_;
};

}  // namespace grove::store
