#pragma once

#include <span>
#include <string_view>

#include "model/moments/record_codec.h"

namespace grove {

// Some rounds of neighbouring series.
struct LaneRun {
  std::span<const RecordShape> shapes;
  std::size_t round_count = 0;
  std::span<ModelGroup> models;
  RecordForm form = RecordForm::full;  // Neither plain nor empty.
  bool follows = false;
};

// Codes the records of those series of a run that have a lane, with one instruction set. All sets write
// the same bits, and make the same of any input. `records` begins with the run's first, and is padded as a
// partial's are.
struct LaneCoder {
  std::string_view instruction_set;

  // Returns false if it met a record that no readings have, which would not come back as it is.
  bool (*encode)(const std::uint8_t* records, const LaneRun& run, CodeWriter& out);
  // The records of the other series are overwritten. Throws MalformedInput.
  void (*decode)(std::uint8_t* records, const LaneRun& run, CodeReader& in);
};

// Those that this processor can run, the fastest first.
std::span<const LaneCoder> supported_lane_coders();

// The one that this thread uses. It is the fastest, unless a test or a benchmark sets another.
inline LaneCoder& lane_coder() {
  thread_local LaneCoder chosen = supported_lane_coders().front();
  return chosen;
}

}  // namespace grove
