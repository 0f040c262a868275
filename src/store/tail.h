#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <memory>
#include <optional>

#include "store/cells.h"

namespace grove::store {

// Cells that are in no block yet, in the order of the log, each linked to the one before of its series.
// A copy is cheap, and keeps showing what there was: other threads may read it while the original grows.
// Only the original may be added to.
class Tail {
 public:
  // It makes room for that many bytes at the first cell, and grows past them if it must.
  explicit Tail(std::size_t expected_bytes = 0) : expected_words_(expected_bytes / sizeof(Word)) {}

  void add(SeriesId series, Round round, const Cell& cell);

  std::size_t bytes() const { return size_ * sizeof(Word); }
  RoundRange rounds() const { return rounds_; }
  // No series of the family from this number on has a cell.
  SeriesId series_end(std::size_t family = 0) const { return families_[family].end; }
  // Those that have a cell, in order.
  std::vector<SeriesId> series() const;

  // The last to be added comes first. A round may come several times, and its cells add up.
  void for_each(SeriesId series, RoundRange rounds, absl::FunctionRef<void(Round, const Cell&)> visit) const;
  std::optional<Round> last_round(SeriesId series, RoundRange rounds) const;
  // Replaces `out` with all of a series.
  void read(SeriesId series, Run& out) const;

 private:
  using Word = std::uint64_t;
  using Link = std::uint32_t;  // One more than the index of a record's first word, or 0 for none.
  struct Record;

  struct Family {
    void renew(std::size_t least_size);

    std::shared_ptr<std::vector<std::atomic<Link>>>
        newest;  // By number. A copy may find links past its size.
    SeriesId end = 0;
  };

  void make_room(SeriesId series, std::size_t words);
  Link newest(SeriesId series) const;
  Record record_at(Link link) const;
  Cell cell_at(Link link) const;

  std::size_t expected_words_;
  std::shared_ptr<Word[]> words_;  // Those below size_ never change.
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
  std::array<Family, family_count> families_;
  RoundRange rounds_;
};

}  // namespace grove::store
