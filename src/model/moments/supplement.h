#pragma once

#include <vector>

#include "model/moments/lease.h"
#include "model/moments/partial.h"

namespace grove {

inline constexpr std::size_t max_supplement_readings = 1 << 14;

// Readings that the holder of a binding lease adds to rounds which it has already sent, and its seal after
// them. It numbers these readings, and the log takes a supplement only if `first` is the next number, so
// each counts once. Only the holder knows which of its cells are empty.
//
// It can also withdraw a repeat of a held value that the log holds, and put the true value in its place.
// Extremes cannot be taken back, so neither such a repeat nor its withdrawal has them.
struct Supplement {
  SegmentId segment = 0;  // From the source's certificate, not from the source.
  std::uint64_t token = 0;
  std::uint64_t first = 0;
  Seal seal;
  std::vector<Partial> partials;  // Without skips. Those that are withdrawn come last.

  // Both drop the extremes. Call them in this order.
  void add_provisional(std::vector<Partial> more);
  void withdraw(std::vector<Partial> more);
  // With those that are withdrawn.
  std::uint64_t reading_count() const;
};

void encode(ByteWriter& out, const Supplement& supplement);
void decode(ByteReader& in, Supplement& supplement);

}  // namespace grove
