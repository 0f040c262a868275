#pragma once

#include <vector>

#include "model/moments/partial.h"

// A dead sensor skips every round, and a partial of many series holds few rounds, so its skips would take
// much of a thin link. Instead both ends remember a cover's absentees, which skip all of each partial.
namespace grove {

// Of one cover. Any others are sent as skips.
inline constexpr std::size_t max_absentees = std::size_t{1} << 16;

class AbsenteeEncoder {
 public:
  // An absentee has skipped all of this partial and all of the one before. Returns whether there are any.
  bool observe(const Partial& partial);
  // Writes the changes to the absentees, and the other skips. Requires the partial that was observed last.
  void encode(ByteWriter& out, const Partial& partial);

 private:
  std::vector<SensorId> skipped_all_;
  std::vector<SensorId> absentees_;
  std::vector<SensorId> told_;
};

class AbsenteeDecoder {
 public:
  // Fills in partial.skips as decode_skips does. Requires partial.rounds and partial.cover.
  void decode(ByteReader& in, Partial& partial);

 private:
  std::vector<SensorId> absentees_;
};

}  // namespace grove
