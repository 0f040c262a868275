#pragma once

#include "lab/check/fingerprint.h"
#include "lab/check/record.h"

namespace grove::study {

// Makes sources of `grove bench` late, at a fixed rate. The delays count in their waits.
struct Stragglers {
  Micros spread_ms = 0;  // Each source has a delay of its own, up to this.
  Micros stall_s = 0;    // After the warm-up the first segment's source offers nothing for this long.

  Micros offer_time(Micros due, SegmentId segment, const check::RunTerms& terms) const {
    if (segment == 0 && due >= terms.warm_up) due = std::max(due, terms.warm_up + stall_s * second);
    return due + static_cast<Micros>(check::random_at(terms.seed, segment) % (spread_ms * millisecond + 1));
  }
};

inline Stragglers stragglers;

}  // namespace grove::study
