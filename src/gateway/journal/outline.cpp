#include "gateway/journal/outline.h"

#include <ranges>

#include "base/assert.h"

namespace grove::journal {

bool Outline::holds(const Position& position) const {
  const auto later = std::ranges::upper_bound(starts_, position.index, {}, &Position::index);
  return later != starts_.begin() && position.index <= last_index_ && std::prev(later)->term == position.term;
}

LogIndex Outline::last_shared_with(const Outline& other) const {
  // What they share ends where a term ends in one of them.
  const auto last_end_held = [](const Outline& one, const Outline& holder) -> LogIndex {
    LogIndex end = one.last_index_;
    for (const Position& start : one.starts_ | std::views::reverse) {
      if (holder.holds({start.term, end})) return end;
      end = start.index - 1;
    }
    return 0;
  };
  return std::max(last_end_held(*this, other), last_end_held(other, *this));
}

bool Outline::can_add(const Position& position) const {
  return empty() ? position.index > 0 : position.index == last_index_ + 1 && position > last();
}

void Outline::add(const Position& position) {
  GROVE_ASSERT(can_add(position));
  if (empty() || position.term != last().term) starts_.push_back(position);
  last_index_ = position.index;
}

void Outline::drop_from(LogIndex index) {
  GROVE_ASSERT(index > 0);
  std::erase_if(starts_, [&](const Position& start) { return start.index >= index; });
  last_index_ = empty() ? 0 : std::min(last_index_, index - 1);
}

void Outline::forget_before(LogIndex index) {
  if (index <= first_index()) return;
  GROVE_ASSERT(index <= last_index_);
  starts_.erase(starts_.begin(), std::ranges::upper_bound(starts_, index, {}, &Position::index) - 1);
  starts_.front().index = index;
}

void encode(ByteWriter& out, const Outline& outline) {
  encode(out, outline.starts_);
  out.number(outline.last_index_);
}

void decode(ByteReader& in, Outline& outline) {
  decode(in, outline.starts_);
  outline.last_index_ = in.number(outline.empty() ? 0 : no_round);
  Position before;
  for (const Position& start : outline.starts_) {
    require_format(
        start.term > before.term && start.index > before.index && start.index <= outline.last_index_,
        "a journal's terms are out of order");
    before = start;
  }
}

}  // namespace grove::journal
