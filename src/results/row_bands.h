#pragma once

#include <optional>
#include <vector>

#include "model/campus/decimal.h"

namespace grove {

// How many of a row's readings are below its first edge, from each edge to below the next, and from the last
// on.
struct RowBands {
  // An end that is open is missing.
  struct Band {
    std::optional<Decimal> from;
    std::optional<Decimal> below;

    bool operator==(const Band&) const = default;
  };

  std::vector<Decimal> edges;  // Empty if the row has no bands.
  std::vector<std::uint64_t> counts;

  Band band(std::size_t index) const;
  // Keeps only the edges that both have, since only those counts are exact.
  void merge(const RowBands& other);
  // The band of the lowest reading that at least this share of them do not pass. Nothing without one.
  std::optional<Band> holding(Decimal quantile) const;
};

}  // namespace grove
