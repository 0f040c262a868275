#pragma once

#include "nodes/remote_read/read_request.h"

namespace grove::remote_read {

inline constexpr Micros usual_lookback = 300 * second;

// The windows that answer a query: one after the other, and each ends where Prometheus will look.
struct Steps {
  // `lookback` is how long before its first evaluation Prometheus begins a query without a range.
  Steps(const ReadQuery& query, Micros lookback);

  Micros start_of(std::size_t index) const { return first_start + static_cast<Micros>(index) * length; }
  Micros time_of_point(std::size_t index) const { return start_of(index + 1) - lead; }
  // Drops the steps that lie outside these times.
  void narrow(Micros first, Micros end);

  Micros first_start = 0;
  Micros length = 0;
  std::size_t count = 0;
  // A range of Prometheus 2 includes both its ends, so points come just before them, or a sum would have one
  // step too many.
  Micros lead = 0;
};

}  // namespace grove::remote_read
