#pragma once

#include <vector>

#include "model/moments/partial.h"
#include "model/moments/source_sensor.h"
#include "upgrade/format_9/attach.h"

namespace grove::format_9 {

inline constexpr std::size_t max_supplement_readings = 1 << 14;
// A sensor with more unsealed repeats has its oldest settled early, so no gateway changes those.
inline constexpr std::size_t max_open_repeats = 4096;

// A sensor's held value counts in these rounds, whatever was said of them before. With no_reading none does.
// It is only a preview until its lease's seal passes. Its cells are then written, once.
struct Repeat {
  SensorId sensor = 0;
  RoundRange rounds;
  std::uint64_t steps = no_reading;

  // Only a converted spool adds one of these to the steps: docs/dev/upgrade.md.
  static constexpr std::uint64_t revocable = std::uint64_t{1} << 60;
  static constexpr std::uint64_t withdrawn = revocable * 2;

  bool is_amendment() const { return steps >= revocable && steps < withdrawn + revocable; }
  bool is_withdrawal() const { return is_amendment() && steps >= withdrawn; }
  std::uint64_t value() const { return is_amendment() ? steps % revocable : steps; }

  bool operator==(const Repeat&) const = default;
};

void encode(ByteWriter& out, const std::vector<Repeat>& repeats);
void decode(ByteReader& in, std::vector<Repeat>& repeats);

// What the holder of a binding lease adds outside its rows, and its seal after that. It numbers its readings
// and repeats, and the log takes a supplement only if `first` is the next number, so each counts once. Only
// the holder knows which of its cells are empty.
struct Supplement {
  SegmentId segment = 0;  // From the source's certificate, not from the source.
  std::uint64_t token = 0;
  std::uint64_t first = 0;
  std::uint64_t end = 0;
  Seal seal;
  std::vector<Partial> partials;  // Without skips.
  std::vector<Repeat> repeats;    // In the order in which they were said.
  Round repeated_below = 0;       // Repeats count only in the rounds before this, or before the seal.
  // It passes over numbers that the holder has forgotten, so earlier repeats count no further.
  bool has_gap = false;

  std::uint64_t reading_count() const;
};

void decode(ByteReader& in, Supplement& supplement);

}  // namespace grove::format_9
