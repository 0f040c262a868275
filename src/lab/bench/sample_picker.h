#pragma once

#include "lab/check/record.h"

namespace grove::bench {

// Chooses the open rounds whose provisional results are checked. However many series there are, the samples
// are a light load on the collector, and are spread over the whole run.
class SamplePicker {
 public:
  static constexpr double max_rows_per_s = 8000;
  static constexpr double max_rows = 1 << 21;  // The checker keeps them to the end.

  SamplePicker(std::size_t series, const check::RunTerms& terms);

  // Empty if none is due. `now` is from the run's start.
  RoundRange pick(RoundRange open, Micros now);

 private:
  Round rounds_;
  Micros gap_;
  std::uint64_t seed_;
  Micros next_at_ = 0;
  std::uint64_t picks_ = 0;
};

}  // namespace grove::bench
