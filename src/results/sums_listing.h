#pragma once

#include "results/listing.h"
#include "results/packed_sums.h"

namespace grove {

// Lists the same final rounds as a Listing of all series, but only their sums, and several times as fast. It
// reads a few series at a time into a table that stays in the processor's cache, and packs them from there.
// For one thread.
class SumsListing {
 public:
  // The rounds are the table's rows from `first_row` on.
  using Visit = std::function<void(RoundRange rounds, const PackedSums& table, std::size_t first_row)>;

  // Keeps the reference. It never waits for that memory.
  explicit SumsListing(Quota& spare_bytes) : spare_bytes_(spare_bytes) {}

  // Lists from the start of `rounds`, and returns the round to go on from. Throws as read_rounds() does.
  Round list_final(const View& view, RoundRange rounds, const Visit& visit);

 private:
  std::size_t next_table_rows(const View& view, RoundRange rounds, Quota::Share& room) const;
  // Returns nothing if it met a cell that widths_ had to grow for.
  std::optional<PackedSums> read(const View& view, const RoundSet& rounds);

  Quota& spare_bytes_;
  PackedSums::Widths widths_ = PackedSums::narrowest;  // They only grow, so few tables are read twice.
};

}  // namespace grove
