#include "gateway/spool/row_store.h"

#include <array>
#include <utility>

#include "base/assert.h"
#include "model/moments/source_sensor.h"

namespace grove::gateway {
namespace {

// Readings still arrive for so many, and a lease whose rows flow has few others.
constexpr std::size_t newest_blocks = 3;
// A sensor's readings differ less than those of its neighbours do. With this many, that pays for a strip's
// head.
constexpr std::size_t least_rows_down = 8;

Round oldest_round_of(Round start, Round shift, RowMask rows) {
  return shift == 0 ? no_round : start + std::countr_zero(rows) - shift;
}

}  // namespace

std::vector<Strip>& RowStore::Block::strips() const {
  if (read_bytes_ == 0) strips_.reserve(strip_count);
  while (read_bytes_ < bytes.size()) strips_.push_back(read_strip(bytes, read_bytes_));
  return strips_;
}

void RowStore::Block::forget_strips() const {
  if (has_dropped_rows) return;
  strips_ = std::vector<Strip>();
  read_bytes_ = 0;
}

void RowStore::add(std::span<const Column> columns, RoundRange indexes, Round first_row, Round shift) {
  GROVE_ASSERT(shift <= first_row);
  // A block grows once for all the columns.
  thread_local Bytes strips;
  for (auto entry = blocks_.end(); !indexes.empty();) {
    const Round start = start_of(first_row);
    const std::size_t count = std::min(indexes.size(), start + block_rows - first_row);
    strips.clear();
    StripWriter writer(strips, shift);
    if (count < std::min(columns.size(), least_rows_down)) {
      for (std::size_t done = 0; done < count; ++done)
        writer.add_across(columns, indexes.first + done, first_row + done - start);
    } else {
      for (const Column& column : columns)
        writer.add_down(column.position, first_row - start, {column.steps + indexes.first, count});
    }
    if (!strips.empty()) {
      entry = blocks_.try_emplace(entry == blocks_.end() ? entry : std::next(entry), start);
      Block& block = entry->second;
      if (block.bytes.size() == block.stored_bytes) changed_.push_back(start);
      ByteWriter(block.bytes).raw(strips);
      size_bytes_ += strips.size();
      note_added(*entry, shift, writer.totals());
    }
    first_row += count;
    indexes.first += count;
  }
}

void RowStore::add_stored(Round start, ByteView strips, std::size_t sensor_count,
                          const std::function<void(const Slice&)>& visit) {
  require_format(start % block_rows == 0 && start < no_round && !strips.empty() && changed_.empty(),
                 "the spool has an impossible block of rows");
  Blocks::value_type& entry = *blocks_.try_emplace(start).first;
  for (std::size_t offset = 0; offset < strips.size();) {
    const std::size_t before = offset;
    const Strip strip = read_strip(strips, offset);
    require_format(
        strip.positions_end() <= sensor_count && strip.shift <= start + std::countr_zero(strip.rows),
        "a reading in the spool has no sensor or no round");
    note_added(entry, strip.shift,
               {strip.rows, strip.count_in(strip.rows), 1, is_short(strip.rows) ? offset - before : 0});
    visit({strip, strips, start, strip.rows});
  }
  ByteWriter(entry.second.bytes).raw(strips);
  entry.second.stored_bytes = entry.second.bytes.size();
  size_bytes_ += strips.size();
  pack_backlog();
}

// A sender that writes every round makes short strips, which take several times the memory.
void RowStore::pack_backlog() {
  while (loose_.size() > newest_blocks) {
    Block& block = blocks_.at(loose_.extract(loose_.begin()).value());
    block.is_loose = false;
    // Only if half of it is short strips, so that the work stays in proportion.
    if (block.has_had_turn() || 2 * block.short_bytes < block.bytes.size()) continue;
    size_bytes_ -= block.bytes.size();
    block.bytes = merged_strips(block.bytes);
    block.strip_count = block.short_bytes = 0;
    size_bytes_ += block.stored_bytes = block.bytes.size();
  }
}

void RowStore::note_added(Blocks::value_type& entry, Round shift, const StripWriter::Totals& added) {
  Block& block = entry.second;
  block.rows |= added.rows;
  block.strip_count += added.strips;
  block.short_bytes += added.short_bytes;
  if (added.short_bytes > 0 && !std::exchange(block.is_loose, true)) loose_.insert(entry.first);
  reading_count_ += added.readings;
  set_oldest_late_round(block,
                        std::min(block.oldest_late_round, oldest_round_of(entry.first, shift, added.rows)));
}

void RowStore::set_oldest_late_round(Block& block, Round round) {
  if (round == block.oldest_late_round) return;
  if (block.oldest_late_round != no_round) late_rounds_.erase(late_rounds_.find(block.oldest_late_round));
  if (round != no_round) late_rounds_.insert(round);
  block.oldest_late_round = round;
}

Round RowStore::oldest_late_round_from(Round row) const {
  Round oldest = no_round;
  for (auto entry = blocks_.lower_bound(start_of(row)); entry != blocks_.end(); ++entry) {
    const auto& [start, block] = *entry;
    if (start >= row || block.oldest_late_round == no_round) {
      oldest = std::min(oldest, block.oldest_late_round);
      continue;
    }
    for (const Strip& strip : block.strips()) {
      if (const RowMask rows = strip.rows & mask_of({row, no_round}, start); rows != 0)
        oldest = std::min(oldest, oldest_round_of(start, strip.shift, rows));
    }
  }
  return oldest;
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
      reading_count_ -= strip.drop(gone);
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
    for (const Strip& strip : entry->second.strips()) reading_count_ -= strip.count_in(strip.rows);
    if (entry->first < row) taken.blocks_.insert(*entry);
  }
  taken.for_each({0, row}, [&](const Slice& slice) {
    if (slice.strip.runs_across()) {
      return slice.for_each([&](Round own_row, std::uint32_t position, std::uint64_t value) {
        add({position, slice.strip.shift}, own_row, {&value, 1});
      });
    }
    std::array<std::uint64_t, block_rows> steps{};
    steps.fill(no_reading);
    slice.for_each(
        [&](Round own_row, std::uint32_t, std::uint64_t value) { steps.at(own_row - slice.start) = value; });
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
