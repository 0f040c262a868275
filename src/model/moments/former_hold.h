#pragma once

#include <vector>

#include "model/moments/former_place.h"
#include "model/moments/source_sensor.h"

namespace grove {

// Where the repeats stand that a held sensor was given under a former id, so that its lease can withdraw
// them.
struct FormerHold {
  SensorId sensor = 0;
  std::uint32_t ids_back = 0;  // 1 for the id just before.
  SensorId former = 0;
  Round end = 0;  // It has no repeat from here on.
  SeriesId series = 0;
  std::uint64_t steps = 0;
  bool has_extremes = false;
  std::vector<FormerPlace> places;  // As the former id's own leases had them.
  std::vector<std::uint64_t> band_edges;

  auto key() const { return std::pair(sensor, ids_back); }

  GROVE_FIELDS(sensor, ids_back, former, end, series, steps, has_extremes, places)
};

// No metric has 0 steps, so a blank one announces the edges of bands.
inline void encode(ByteWriter& out, const FormerHold& hold) {
  if (hold.band_edges.empty()) return encode<FormerHold>(out, hold);
  encode<FormerHold>(out, FormerHold{});
  encode(out, hold.band_edges);
  encode<FormerHold>(out, hold);
}

inline void decode(ByteReader& in, FormerHold& hold) {
  decode<FormerHold>(in, hold);
  if (hold.steps != 0) return;
  decode(in, hold.band_edges);
  decode<FormerHold>(in, hold);
}

// The value of a repeat, in the steps of the id that it was given under. Packed, it is a plain number of
// steps if that is the present id.
struct RepeatSteps {
  static constexpr int value_bits = 54;
  static constexpr std::uint32_t max_ids_back = (no_reading >> value_bits) - 1;

  std::uint32_t ids_back = 0;
  std::uint64_t steps = 0;

  static RepeatSteps of(std::uint64_t packed) {
    return {static_cast<std::uint32_t>(packed >> value_bits), packed % (std::uint64_t{1} << value_bits)};
  }
  static bool is_former(std::uint64_t packed) { return packed != no_reading && of(packed).ids_back > 0; }
  std::uint64_t packed() const { return std::uint64_t{ids_back} << value_bits | steps; }
};

}  // namespace grove
