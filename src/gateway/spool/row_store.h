#pragma once

#include <array>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "gateway/spool/strip.h"
#include "protocol/source/supplement_queue.h"

namespace grove::gateway {

// A lease's unanswered readings, by the row that carries each. Steady values take under a byte apiece.
class RowStore {
 public:
  // Some readings of one strip. Valid during the visit that gives it.
  struct Slice {
    const Strip& strip;
    ByteView block;
    Round start = 0;  // The block's first row.
    RowMask rows = 0;

    std::size_t size() const { return strip.count_in(rows); }
    Round first_round() const { return start + std::countr_zero(rows) - strip.shift; }
    // Calls visit(row, position, steps).
    template <class Visit>
    void for_each(Visit visit) const {
      strip.for_each(block, rows,
                     [&visit, first = start](unsigned offset, std::uint32_t position, std::uint64_t steps) {
                       visit(first + offset, position, steps);
                     });
    }
    // Calls visit(const Addition&) with each reading and its own round.
    template <class Visit>
    void for_each_reading(Visit visit) const {
      for_each([&](Round row, std::uint32_t position, std::uint64_t steps) {
        visit(Addition::reading(row - strip.shift, position, steps));
      });
    }
  };

  // Takes steps, or no_reading, for the rows from `first_row` on.
  void add(const StripHead& head, Round first_row, std::span<const std::uint64_t> steps) {
    add(std::array{Column{head.position, steps.data()}}, {0, steps.size()}, first_row, head.shift);
  }
  // The same for several sensors, each with its steps at these indexes.
  void add(std::span<const Column> columns, RoundRange indexes, Round first_row, Round shift);

  // Takes what store_new() gave, and shows it to `visit`. Throws MalformedInput.
  void add_stored(Round start, ByteView strips, std::size_t sensor_count,
                  const std::function<void(const Slice&)>& visit);
  void drop_before(Round row);
  // Removes the rows from this one on, and shows them to `visit`.
  void take_from(Round row, const std::function<void(const Slice&)>& visit);

  // Calls visit(first row of a block, strips) with what was added since the last call.
  template <class Visit>
  void store_new(Visit visit) {
    for (const Round start : changed_) {
      Block& block = blocks_.at(start);
      visit(start, ByteView(block.bytes).subspan(block.stored_bytes));
      block.stored_bytes = block.bytes.size();
    }
    changed_.clear();
    pack_backlog();
  }

  // Calls visit(const Slice&) for all readings in these rows, one block after another.
  template <class Visit>
  void for_each(RoundRange rows, Visit visit) const {
    for (auto entry = blocks_.lower_bound(start_of(rows.first));
         entry != blocks_.end() && entry->first < rows.end; ++entry) {
      const RowMask wanted = mask_of(rows, entry->first);
      for (const Strip& strip : entry->second.strips()) {
        if ((strip.rows & wanted) != 0)
          visit(Slice{strip, entry->second.bytes, entry->first, strip.rows & wanted});
      }
      if (entry != blocks_.begin() && std::prev(entry) != blocks_.begin())
        std::prev(entry)->second.forget_strips();
    }
  }
  // The same for all rows. It leaves no block unpacked that was not.
  template <class Visit>
  void skim(Visit visit) const {
    for (const auto& [start, block] : blocks_) {
      const Block copy = block;
      for (const Strip& strip : copy.strips()) {
        if (strip.rows != 0) visit(Slice{strip, copy.bytes, start, strip.rows});
      }
    }
  }

  std::size_t reading_count() const { return reading_count_; }
  std::size_t size_bytes() const { return size_bytes_ + blocks_.size() * 2 * sizeof(Block); }
  // The first row from this one on that has a reading, after passing over `skipped` such rows. Or no_round.
  Round next_row(Round row, std::size_t skipped = 0) const;
  // The row after the last one before `row` that has a reading, or 0.
  Round end_before(Round row) const;
  // The oldest round of the readings that travel in waves, or no_round.
  Round oldest_late_round() const { return late_rounds_.empty() ? no_round : *late_rounds_.begin(); }
  // The same of the waves in the rows from this one on. It looks at all of those.
  Round oldest_late_round_from(Round row) const;

  static Round start_of(Round row) { return row - row % block_rows; }

 private:
  class Block {
   public:
    // Those with readings left. They are read from the bytes only when a block's turn comes.
    std::vector<Strip>& strips() const;
    bool has_had_turn() const { return read_bytes_ > 0; }
    // They take many times the bytes, and no limit counts them while the block awaits its verdicts.
    void forget_strips() const;

    Bytes bytes;
    std::size_t stored_bytes = 0;
    std::size_t short_bytes = 0;  // Of the short strips that it has got since it was last packed.
    std::size_t strip_count = 0;  // It only spares allocations, and may be too low.
    bool is_loose = false;
    bool has_dropped_rows = false;  // Only its strips know which.
    RowMask rows = 0;
    Round oldest_late_round = no_round;

   private:
    mutable std::vector<Strip> strips_;
    mutable std::size_t read_bytes_ = 0;
  };
  using Blocks = std::map<Round, Block>;

  void note_added(Blocks::value_type& entry, Round shift, const StripWriter::Totals& added);
  void set_oldest_late_round(Block& block, Round round);
  Blocks::iterator erase(Blocks::iterator entry);
  void pack_backlog();

  Blocks blocks_;
  std::set<Round> loose_;  // Blocks that have got short strips since they were last packed.
  std::vector<Round> changed_;
  std::multiset<Round> late_rounds_;  // The oldest of each block that has any.
  std::size_t reading_count_ = 0;
  std::size_t size_bytes_ = 0;
};

}  // namespace grove::gateway
