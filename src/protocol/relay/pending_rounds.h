#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "protocol/relay/pending_names.h"
#include "protocol/relay/pending_waves.h"
#include "protocol/relay/sum_table.h"

namespace grove {

// The rounds of one tree that a relay has received and not yet forwarded. A block's sums stay packed, as
// they came, until a table of their totals would be smaller or quicker. So memory grows at most with series
// times rounds, however many children or sensors there are.
class PendingRounds {
 public:
  explicit PendingRounds(std::uint32_t block_rounds) : block_rounds_(block_rounds) {}

  // The partial lies within one block.
  void add(const Partial& partial);
  // Removes all that is held of first_round() and of as many following rounds before `end` as have the same
  // cover and fit in about max_bytes of records. False if two parts share a sensor: what is held is then
  // worthless.
  bool take(Round end, std::size_t max_bytes, Partial& partial);

  bool empty() const { return blocks_.empty(); }
  Round first_round() const { return empty() ? no_round : blocks_.begin()->second.rounds.first; }
  Round end_round() const { return empty() ? 0 : blocks_.rbegin()->second.rounds.end; }
  std::size_t size_bytes() const { return size_bytes_; }
  // That it has ever added up.
  std::size_t series_count() const { return columns_.size(); }

 private:
  static constexpr std::size_t max_remembered_unions = 16;
  // Of all but the last. Stragglers make ever new unions, and a relay has two lanes for each tree.
  static constexpr std::size_t max_remembered_series = 4096;
  // Single skips past this are only counted, which bounds their memory and the time to sort them.
  static constexpr std::size_t max_skips = std::size_t{1} << 16;

  // With fewer series, a table costs less than keeping a copy of each partial, unless those are long.
  static constexpr std::size_t least_series_to_join = 64;
  static constexpr std::size_t least_rounds_to_join = 8;

  struct Packed {
    Partial partial;  // Without its names and waves.
    RoundRange rest;  // Its rounds that have not been taken.

    // With room for the list's growth.
    static std::size_t size_bytes(const Partial& partial) {
      return partial.records.size() + partial.extremes_bytes() + partial.band_bytes() + 2 * sizeof(Packed);
    }
  };
  struct Piece {
    RoundRange rounds;
    CoverRef cover;
  };
  struct Block {
    RoundRange rounds;  // From the first that is held to the last.
    std::vector<Piece> pieces;
    PendingNames names;
    PendingWaves waves;
    SumTable sums;               // By column, then round.
    std::vector<Packed> packed;  // Empty once there is a table.
    std::size_t packed_bytes = 0;

    std::size_t size_bytes() const {
      return sums.size_bytes() + packed_bytes + pieces.capacity() * sizeof(Piece) + names.size_bytes() +
             waves.size_bytes();
    }
  };
  struct Union {
    std::vector<CoverRef> parts;
    CoverRef cover;
  };
  using Blocks = std::map<Round, Block>;

  Block& block_at(Round start);
  void unpack(Block& block);
  void add_sums(SumTable& sums, const Partial& partial, RoundRange rounds);
  bool goes_straight_to_table(const Block& block, const Partial& partial) const;
  bool is_worth_a_table(const Cover& joined) const;
  static void take_packed(Block& block, Partial& partial);
  const std::vector<std::uint32_t>& first_cells(const Cover& cover);
  CoverRef union_of(const std::vector<CoverRef>& parts);

  std::uint32_t block_rounds_;
  Blocks blocks_;
  Blocks::node_type spare_;  // An emptied block.
  SumTable spare_sums_;      // Its table, which is all 0 again.
  std::size_t size_bytes_ = 0;
  std::size_t skip_count_ = 0;
  bool last_was_worth_a_table_ = true;
  std::unordered_map<SeriesId, std::uint32_t> columns_;
  std::vector<SeriesId> column_series_;
  std::vector<Union> unions_;  // The last used first.
  std::vector<std::uint32_t> first_cells_;
  std::vector<CoverRef> parts_;
};

}  // namespace grove
