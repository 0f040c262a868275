#include "protocol/relay/pending_rounds.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"
#include "protocol/relay/packed_join.h"

namespace grove {

void PendingRounds::add(const Partial& partial) {
  const auto offset = static_cast<std::uint32_t>(partial.rounds.first % block_rounds_);
  GROVE_ASSERT(offset + partial.rounds.size() <= block_rounds_);
  Block& block = block_at(partial.rounds.first - offset);
  size_bytes_ -= block.size_bytes();
  block.rounds = {std::min(block.rounds.first, partial.rounds.first),
                  std::max(block.rounds.end, partial.rounds.end)};

  const auto continued = std::ranges::find_if(block.pieces, [&](const Piece& piece) {
    return piece.cover == partial.cover && piece.rounds.end == partial.rounds.first;
  });
  if (continued != block.pieces.end()) {
    continued->rounds.end = partial.rounds.end;
  } else {
    block.pieces.push_back({partial.rounds, partial.cover});
    first_cells(*partial.cover);  // It gives new series their columns.
  }
  skip_count_ -= block.names.skip_count();
  block.names.add(partial, offset,
                  skip_count_ + block.names.skip_count() + partial.skips.size() <= max_skips);
  skip_count_ += block.names.skip_count();
  block.waves.add(partial);

  const std::size_t packed_bytes = block.packed_bytes + Packed::size_bytes(partial);
  if (block.sums.empty() && !goes_straight_to_table(block, partial) &&
      packed_bytes < columns_.size() * block_rounds_ * SumTable::cell_bytes) {
    block.packed.push_back({{.rounds = partial.rounds,
                             .cover = partial.cover,
                             .records = partial.records,
                             .extremes = partial.extremes,
                             .band_counts = partial.band_counts},
                            partial.rounds});
    block.packed_bytes = packed_bytes;
  } else {
    unpack(block);
    add_sums(block.sums, partial, partial.rounds);
  }
  size_bytes_ += block.size_bytes();
}

void PendingRounds::unpack(Block& block) {
  if (!block.sums.empty()) return;
  block.sums = std::exchange(spare_sums_, {});
  for (const auto& [partial, rest] : std::exchange(block.packed, {})) add_sums(block.sums, partial, rest);
  block.packed_bytes = 0;
}

void PendingRounds::add_sums(SumTable& sums, const Partial& partial, RoundRange rounds) {
  const auto offset = static_cast<std::uint32_t>(rounds.first % block_rounds_);
  const std::vector<std::uint32_t>& cells = first_cells(*partial.cover);
  sums.ensure_cells(columns_.size() * block_rounds_);
  sums.add(partial, rounds, {cells, offset});
}

bool PendingRounds::goes_straight_to_table(const Block& block, const Partial& partial) const {
  if (&block != &blocks_.begin()->second || columns_.size() >= least_series_to_join) return false;
  return last_was_worth_a_table_ || (block.packed.empty() && partial.rounds.size() < least_rounds_to_join);
}

// A series that several parts have is added up more quickly in a table.
bool PendingRounds::is_worth_a_table(const Cover& joined) const {
  std::size_t series = 0;
  for (const CoverRef& part : parts_) series += part->series.size();
  return 2 * series > 3 * joined.series.size();
}

void PendingRounds::take_packed(Block& block, Partial& partial) {
  const auto is_whole = [&](const Packed& one) {
    return one.partial.cover == partial.cover && one.partial.rounds == partial.rounds &&
           one.rest == partial.rounds;
  };
  if (const auto whole = std::ranges::find_if(block.packed, is_whole); whole != block.packed.end()) {
    block.packed_bytes -= Packed::size_bytes(whole->partial);
    partial.records = std::move(whole->partial.records);
    partial.extremes = std::move(whole->partial.extremes);
    partial.band_counts = std::move(whole->partial.band_counts);
    block.packed.erase(whole);
    return;
  }
  clear_sums(partial);
  for (auto& [part, rest] : block.packed) {
    const RoundRange rounds{rest.first, std::min(rest.end, partial.rounds.end)};
    if (rounds.first >= rounds.end) continue;
    join_sums(partial, part, rounds);
    rest.first = rounds.end;
    if (rest.empty()) block.packed_bytes -= Packed::size_bytes(part);
  }
  std::erase_if(block.packed, [](const Packed& one) { return one.rest.empty(); });
}

bool PendingRounds::take(Round end, std::size_t max_bytes, Partial& partial) {
  auto& [start, block] = *blocks_.begin();
  const Round first = block.rounds.first;
  parts_.clear();
  for (const Piece& piece : block.pieces) {
    if (piece.rounds.first == first) parts_.push_back(piece.cover);
    end = std::min(end, piece.rounds.first == first ? piece.rounds.end : piece.rounds.first);
  }
  std::ranges::sort(parts_);
  partial.cover = union_of(parts_);
  if (!partial.cover) return false;
  const std::size_t row_bytes =
      partial.cover->plain_bytes_per_round() + block.waves.bytes_in_row(first, *partial.cover);
  partial.rounds = {first, std::min(end, first + max_bytes / row_bytes + 1)};

  size_bytes_ -= block.size_bytes();
  last_was_worth_a_table_ = is_worth_a_table(*partial.cover);
  if (last_was_worth_a_table_) unpack(block);
  const auto offset = static_cast<std::uint32_t>(first - start);
  block.sums.empty() ? take_packed(block, partial)
                     : block.sums.take(partial, {first_cells(*partial.cover), offset});
  skip_count_ -= block.names.skip_count();
  block.names.take(offset, partial);
  skip_count_ += block.names.skip_count();
  block.waves.take(partial);
  size_bytes_ += block.size_bytes();

  for (Piece& piece : block.pieces) piece.rounds.first = std::max(piece.rounds.first, partial.rounds.end);
  std::erase_if(block.pieces, [](const Piece& piece) { return piece.rounds.empty(); });
  block.rounds.first = no_round;
  for (const Piece& piece : block.pieces)
    block.rounds.first = std::min(block.rounds.first, piece.rounds.first);
  if (block.pieces.empty()) {
    size_bytes_ -= block.size_bytes();
    if (!block.sums.empty()) spare_sums_ = std::exchange(block.sums, {});
    spare_ = blocks_.extract(blocks_.begin());
  }
  return true;
}

PendingRounds::Block& PendingRounds::block_at(Round start) {
  if (const auto found = blocks_.find(start); found != blocks_.end()) return found->second;
  if (spare_) {
    spare_.key() = start;
    blocks_.insert(std::exchange(spare_, {}));
  }
  Block& block = blocks_[start];
  block.rounds = {no_round, 0};
  size_bytes_ += block.size_bytes();
  return block;
}

const std::vector<std::uint32_t>& PendingRounds::first_cells(const Cover& cover) {
  first_cells_.resize(cover.series.size());
  // Columns are given out in the order of the covers that bring them, so the next one is mostly the right
  // one.
  std::uint32_t column = 0;
  for (std::uint32_t* first_cell = first_cells_.data(); const CoverSeries& part : cover.series) {
    if (column >= column_series_.size() || column_series_[column] != part.series) {
      const auto [known, is_new] =
          columns_.try_emplace(part.series, static_cast<std::uint32_t>(columns_.size()));
      if (is_new) column_series_.push_back(part.series);
      column = known->second;
    }
    *first_cell++ = column++ * block_rounds_;
  }
  return first_cells_;
}

// The same children report round after round, so the check that they are disjoint is made once.
CoverRef PendingRounds::union_of(const std::vector<CoverRef>& parts) {
  if (parts.size() == 1) return parts.front();
  auto known = std::ranges::find(unions_, parts, &Union::parts);
  if (known == unions_.end()) {
    if (unions_.size() == max_remembered_unions) unions_.pop_back();
    known = unions_.insert(unions_.end(), {parts, merge_covers(parts)});
  }
  std::rotate(unions_.begin(), known, known + 1);
  std::size_t series = 0;
  const auto is_too_many = [&](const Union& each) {
    return !each.cover || (series += each.cover->series.size()) > max_remembered_series;
  };
  unions_.erase(std::find_if(unions_.begin() + 1, unions_.end(), is_too_many), unions_.end());
  return unions_.front().cover;
}

}  // namespace grove
