#pragma once

#include "nodes/remote_read/read_request.h"

namespace grove::remote_read {

inline constexpr Micros usual_lookback = 300 * second;

// Stretches of time of one length, one in each period. Each ends where Prometheus may look.
struct Steps {
  Micros start_of(std::size_t index) const { return first_start + static_cast<Micros>(index) * period; }
  Micros end_of(std::size_t index) const { return start_of(index) + length; }
  // The first end after `time`, which may be past the last step.
  Micros end_after(Micros time) const;
  // Drops the steps that lie outside these times.
  void narrow(Micros first, Micros end);

  Micros first_start = 0;
  Micros length = 0;
  Micros period = 0;
  std::size_t count = 0;
};

// The steps that answer a query. Those of a query with a range never overlap, and each range that Prometheus
// evaluates is made of whole steps. `lookback` is how long before its first evaluation Prometheus begins a
// query without a range. Throws UserError.
std::vector<Steps> steps_of(const ReadQuery& query, Micros lookback);

}  // namespace grove::remote_read
