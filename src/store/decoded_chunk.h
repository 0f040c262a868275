#pragma once

#include "store/cells.h"
#include "store/chunk_format.h"

namespace grove::store {

// Some cells of a chunk, in rising order of slot. They stay in columns of words, from which they add up in a
// fraction of the time that a Run takes to fill.
class DecodedChunk {
 public:
  // NOLINTNEXTLINE(modernize-use-equals-default): that would let `{}` zero 100 kB of columns.
  DecodedChunk() {}

  // Takes the cells in `wanted` of a chunk that spans `slots`. Throws MalformedInput.
  void decode(ByteView bytes, SlotRange slots, SlotRange wanted);

  std::size_t size() const { return size_; }
  Slot slot(std::size_t index) const {
    return header_.has(chunk::gap) ? columns_[chunk::gap][first_ + index] : first_slot_ + index;
  }
  std::size_t count_before(Slot slot) const {
    if (!header_.has(chunk::gap)) return std::min<Slot>(size_, slot - std::min(slot, first_slot_));
    const Slot* const slots = &columns_[chunk::gap][first_];
    return std::lower_bound(slots, slots + size_, slot) - slots;
  }

  // Adds the cells `first` to `end` to the one at `index`.
  void add_total(std::size_t first, std::size_t end, Cells& out, std::size_t index) const {
    add_total_sums(first, end, out.sums[index]);
    if (!is_plain_) add_rest(first, end, out, index, 0);
  }
  // Adds the cell `first` to the one at `index`, and each later one `stride` places on for each slot.
  void add_each(std::size_t first, std::size_t end, Cells& out, std::size_t index, std::size_t stride) const;
  // Replaces `out`.
  void copy_to(Run& out) const;

 private:
  using Word = chunk::Word;

  void add_total_sums(std::size_t first, std::size_t end, Sums& out) const {
    Sums total;
    for (std::size_t i = first; i < end; ++i) {
      total.count += columns_[chunk::count][i];
      total.sum += columns_[chunk::sum][i];
      total.sum_squares += squares_[i];
    }
    out += total;
  }
  // Adds what the three usual columns lack, as add_each() does. A stride of 0 adds it all to one cell.
  void add_rest(std::size_t first, std::size_t end, Cells& out, std::size_t index, std::size_t stride) const;

  void read_slots(ByteReader& in, std::size_t all_cells, SlotRange slots, SlotRange wanted);
  void join(bool has_one_count);
  Sums high_parts(std::size_t index) const;
  Extremes extremes(std::size_t index) const;

  chunk::Header header_;
  bool is_plain_ = true;   // It has no extremes, no bands, and no sum that is longer than a word.
  std::size_t first_ = 0;  // Among all cells of the chunk.
  std::size_t size_ = 0;
  Slot first_slot_ = 0;
  Word last_count_ = 1;  // The next chunk mostly has it too.
  Word reciprocal_ = chunk::reciprocal_of(last_count_);
  // That of the gaps has the slots of all cells, and the others begin at `first_`.
  chunk::FieldColumns columns_;
  chunk::Column squares_;
  chunk::Column means_;
  std::vector<Word> bands_;  // A column of `size_` for each.
};

}  // namespace grove::store
