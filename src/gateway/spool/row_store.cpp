#include "gateway/spool/row_store.h"

#include <array>
#include <utility>

#include "base/assert.h"
#include "model/moments/source_sensor.h"

namespace grove::gateway {
namespace {

// Readings still arrive for so many, and a lease whose rows flow has few others.
constexpr std::size_t newest_blocks = 3;

Round oldest_round_of(Round start, Round shift, RowMask rows) {
  return shift == 0 ? no_round : start + std::countr_zero(rows) - shift;
}

}  // namespace

std::vector<Strip>& RowStore::Block::strips() const {
  while (read_bytes_ < bytes.size()) strips_.push_back(read_strip(bytes, read_bytes_));
  return strips_;
}

void RowStore::Block::forget_strips() const {
  if (has_dropped_rows) return;
  strips_ = std::vector<Strip>();
  read_bytes_ = 0;
}

void RowStore::add(const StripHead& head, Round first_row, std::span<const std::uint64_t> steps) {
  GROVE_ASSERT(head.shift <= first_row);
  for (auto entry = blocks_.lower_bound(start_of(first_row)); !steps.empty();) {
    const Round start = start_of(first_row);
    const auto some = steps.first(std::min<std::size_t>(steps.size(), start + block_rows - first_row));
    entry = blocks_.try_emplace(entry, start);
    Block& block = entry->second;
    const std::size_t before = block.bytes.size();
    if (const RowMask rows = append_strip(block.bytes, head, first_row - start, some); rows != 0) {
      if (before == block.stored_bytes) changed_.push_back(start);
      size_bytes_ += block.bytes.size() - before;
      note_added(*entry, head.shift, rows);
    }
    entry = block.rows == 0 ? blocks_.erase(entry) : std::next(entry);
    first_row += some.size();
    steps = steps.subspan(some.size());
  }
}

void RowStore::add_stored(Round start, ByteView strips, std::size_t sensor_count,
                          const std::function<void(const Slice&)>& visit) {
  require_format(start % block_rows == 0 && start < no_round && !strips.empty() && changed_.empty(),
                 "the spool has an impossible block of rows");
  Blocks::value_type& entry = *blocks_.try_emplace(start).first;
  for (std::size_t offset = 0; offset < strips.size();) {
    const Strip strip = read_strip(strips, offset);
    require_format(strip.position < sensor_count && strip.shift <= start + std::countr_zero(strip.rows),
                   "a reading in the spool has no sensor or no round");
    note_added(entry, strip.shift, strip.rows);
    visit({strip, strips, start, strip.rows});
  }
  ByteWriter(entry.second.bytes).raw(strips);
  entry.second.stored_bytes = entry.second.bytes.size();
  size_bytes_ += strips.size();
  pack_backlog();
}

// A sender that writes every round makes a strip of each reading, which takes ten times the memory.
void RowStore::pack_backlog() {
  while (loose_.size() > newest_blocks) {
    Block& block = blocks_.at(loose_.extract(loose_.begin()).value());
    block.is_loose = false;
    // Only once it has doubled, so that the work stays in proportion.
    if (block.has_had_turn() || block.bytes.size() < 2 * block.packed_bytes) continue;
    size_bytes_ -= block.bytes.size();
    block.bytes = merged_strips(block.bytes);
    size_bytes_ += block.stored_bytes = block.packed_bytes = block.bytes.size();
  }
}

void RowStore::note_added(Blocks::value_type& entry, Round shift, RowMask rows) {
  Block& block = entry.second;
  block.rows |= rows;
  if (std::popcount(rows) < int{block_rows / 2} && !std::exchange(block.is_loose, true))
    loose_.insert(entry.first);
  reading_count_ += std::popcount(rows);
  set_oldest_late_round(block, std::min(block.oldest_late_round, oldest_round_of(entry.first, shift, rows)));
}

void RowStore::set_oldest_late_round(Block& block, Round round) {
  if (round == block.oldest_late_round) return;
  if (block.oldest_late_round != no_round) late_rounds_.erase(late_rounds_.find(block.oldest_late_round));
  if (round != no_round) late_rounds_.insert(round);
  block.oldest_late_round = round;
}

RowStore::Blocks::iterator RowStore::erase(Blocks::iterator entry) {
  set_oldest_late_round(entry->second, no_round);
  size_bytes_ -= entry->second.bytes.size();
  loose_.erase(entry->first);
  return blocks_.erase(entry);
}

void RowStore::drop_before(Round row) {
  GROVE_ASSERT(changed_.empty());
  for (auto entry = blocks_.begin(); entry != blocks_.end() && entry->first < row;) {
    Block& block = entry->second;
    const RowMask gone = mask_of({0, row}, entry->first);
    Round oldest = no_round;
    for (Strip& strip : block.strips()) {
      reading_count_ -= std::popcount(strip.rows & gone);
      strip.drop(gone);
      if (strip.rows != 0) oldest = std::min(oldest, oldest_round_of(entry->first, strip.shift, strip.rows));
    }
    std::erase_if(block.strips(), [](const Strip& strip) { return strip.rows == 0; });
    set_oldest_late_round(block, oldest);
    block.rows &= ~gone;
    block.has_dropped_rows = true;
    entry = block.rows == 0 ? erase(entry) : std::next(entry);
  }
}

void RowStore::take_from(Round row, const std::function<void(const Slice&)>& visit) {
  GROVE_ASSERT(changed_.empty());
  if (next_row(row) == no_round) return;
  for_each({row, no_round}, std::cref(visit));
  RowStore taken;
  for (auto entry = blocks_.lower_bound(start_of(row)); entry != blocks_.end(); entry = erase(entry)) {
    for (const Strip& strip : entry->second.strips()) reading_count_ -= std::popcount(strip.rows);
    if (entry->first < row) taken.blocks_.insert(*entry);
  }
  taken.for_each({0, row}, [&](const Slice& slice) {
    std::array<std::uint64_t, block_rows> steps{};
    steps.fill(no_reading);
    slice.for_each([&](Round own_row, std::uint64_t value) { steps.at(own_row - slice.start) = value; });
    const int first = std::countr_zero(slice.rows);
    add(slice.strip, slice.start + first, std::span(steps).subspan(first));
  });
  store_new([](Round, ByteView) {});
}

Round RowStore::next_row(Round row, std::size_t skipped) const {
  for (auto entry = blocks_.lower_bound(start_of(row)); entry != blocks_.end(); ++entry) {
    RowMask rows = entry->second.rows & mask_of({row, no_round}, entry->first);
    if (const auto count = static_cast<std::size_t>(std::popcount(rows)); count <= skipped) {
      skipped -= count;
      continue;
    }
    for (; skipped > 0; --skipped) rows &= rows - 1;
    return entry->first + std::countr_zero(rows);
  }
  return no_round;
}

Round RowStore::end_before(Round row) const {
  for (auto entry = blocks_.lower_bound(row); entry != blocks_.begin();) {
    --entry;
    const RowMask rows = entry->second.rows & mask_of({0, row}, entry->first);
    if (rows != 0) return entry->first + std::bit_width(rows);
  }
  return 0;
}

}  // namespace grove::gateway
