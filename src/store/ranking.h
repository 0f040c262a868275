#pragma once

#include "model/campus/campus.h"
#include "store/query.h"

namespace grove::store {

struct RankOrder {
  enum class By : std::uint8_t { mean, variance };

  By by = By::mean;
  bool lowest_first = false;
};

struct Ranked {
  std::size_t group = 0;  // An index into `groups`.
  double value = 0;       // In the metric's unit, as a row shows it.

  bool operator==(const Ranked&) const = default;
};

// The first `count` groups of series by their readings in the windows, which are as for read_total().
// A group's series may have different definitions of one metric. A group without a reading is left out, and a
// tie goes to the earlier one.
std::vector<Ranked> read_top(const Snapshot& snapshot, const Campus& campus,
                             std::span<const std::span<const SeriesId>> groups,
                             std::span<const RoundRange> windows, RankOrder order, std::size_t count,
                             Step step = uninterrupted);

}  // namespace grove::store
