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

// Sorts skips and joins those that touch, which is the form that encode_skips requires.
void normalize_skips(std::vector<Skip>& skips);

void encode_skips(ByteWriter& out, const std::vector<Skip>& skips, std::uint32_t round_count);
// The result is sorted, free of overlaps and inside round_count rounds of sensors below sensor_end.
void decode_skips(ByteReader& in, std::uint32_t round_count, SensorId sensor_end, std::vector<Skip>& skips);

}  // namespace grove
