#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace grove {

// A sensor gave no reading in some rounds, counted from the first round of whatever holds the skip.
struct Skip {
  SensorId sensor = 0;
  std::uint32_t first = 0;
  std::uint32_t end = 0;

  auto operator<=>(const Skip&) const = default;
};

// Calls visit(const Skip&) for the cells from `cell` to `end_cell`, which are numbered sensor by sensor.
template <class Visit>
void for_each_skip_in(std::uint64_t cell, std::uint64_t end_cell, std::uint32_t round_count, Visit visit) {
  while (cell < end_cell) {
    const auto first = static_cast<std::uint32_t>(cell % round_count);
    const auto length =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(end_cell - cell, round_count - first));
    visit(Skip{static_cast<SensorId>(cell / round_count), first, first + length});
    cell += length;
  }
}

// Sorts skips and joins those that touch, which is the form that encode_skips requires.
void normalize_skips(std::vector<Skip>& skips);

void encode_skips(ByteWriter& out, const std::vector<Skip>& skips, std::uint32_t round_count);
// The result is sorted, free of overlaps and inside round_count rounds of sensors below sensor_end.
void decode_skips(ByteReader& in, std::uint32_t round_count, SensorId sensor_end, std::vector<Skip>& skips);

}  // namespace grove
