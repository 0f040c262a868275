#pragma once

#include <vector>

#include "model/moments/partial.h"
#include "upgrade/old_log/lease.h"

namespace grove::old {

inline constexpr std::size_t max_supplement_readings = 1 << 14;

// The cells of these sensors in these rounds.
struct RepeatCells {
  struct Value {
    SensorId sensor = 0;
    std::uint64_t steps = 0;

    GROVE_FIELDS(sensor, steps)
  };

  RoundRange rounds;
  SensorSet sensors;
  std::vector<Value> new_values;  // The other sensors have the value of their last provisional repeat.

  GROVE_FIELDS(rounds, sensors, new_values)
};

// Readings that the holder of a binding lease adds to rounds which it has already sent, and its seal after
// them. It numbers these readings, and the log takes a supplement only if `first` is the next number, so
// each counts once. Only the holder knows which of its cells are empty.
//
// It can also withdraw a repeat of a held value that the log holds, and put the true value in its place.
// Extremes cannot be taken back, so neither such a repeat nor its withdrawal has them.
struct Supplement {
  SegmentId segment = 0;    // From the source's certificate, not from the source.
  std::uint64_t token = 0;  // 0 in the leader's own, which only confirms provisional repeats.
  std::uint64_t first = 0;
  Seal seal;
  std::vector<Partial> partials;  // Without skips. Those that are withdrawn come last.
  std::size_t withdrawn = 0;
  // Which of those are such repeats, of metrics with extremes.
  std::vector<RepeatCells> provisional_repeats;
  std::vector<RepeatCells> withdrawn_repeats;

  std::span<const Partial> added() const { return std::span(partials).first(partials.size() - withdrawn); }
  std::span<const Partial> withdrawals() const { return std::span(partials).last(withdrawn); }
  // With those that are withdrawn.
  std::uint64_t reading_count() const;
};

void decode(ByteReader& in, Supplement& supplement);
// It names no repeats.
Supplement decode_supplement_before_format_5(ByteReader& in);

}  // namespace grove::old
