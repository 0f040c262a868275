#pragma once

#include "protocol/tuning.h"
#include "protocol/wire/pacer.h"

namespace grove {

// On a thin segment the headers of many sources would leave no room for readings. So each sends only once in
// a turn, of which their headers take about a third. 0 if frames are that far apart anyway.
inline Micros crowd_turn(std::size_t sources, const Pacer& segment) {
  constexpr std::size_t few_sources = 4;
  constexpr std::size_t frame_and_ack_bytes = 170;
  constexpr Micros longest_turn = 3 * second;
  if (sources <= few_sources) return 0;
  // Rough, since every source is told of a change.
  const Micros headers = segment.time_for((sources + 7) / 8 * 8 * frame_and_ack_bytes);
  return headers > crowd_frame_gap ? std::min(3 * headers, longest_turn) : 0;
}

}  // namespace grove
