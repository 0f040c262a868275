#pragma once

#include <bit>
#include <span>

#include "nodes/remote_read/read_request.h"

namespace grove::remote_read {

// Ends a series until its next sample. Otherwise Prometheus shows its last value for five more minutes.
inline constexpr auto stale = std::bit_cast<double>(std::uint64_t{0x7ff0000000000002});

struct Sample {
  Micros time = 0;
  double value = 0;
};

struct TimeSeries {
  Labels labels;
  std::vector<Sample> samples;  // In order of time.
};

// The body for the series of each query. It leaves out those without a sample.
std::string write_response(std::vector<std::vector<TimeSeries>> results);

}  // namespace grove::remote_read
