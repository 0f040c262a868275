#pragma once

#include <cstdint>
#include <vector>

#include "planner/plan.h"

namespace grove {

// A relay or link whose loss alone would leave sensors with no path, even through their other relays.
struct WeakPoint {
  enum class Kind : std::uint8_t { relay, link };

  Kind kind = Kind::relay;
  std::uint32_t id = 0;  // A NodeId, or an index into campus.links.
  std::size_t sensors = 0;
};

// Those that cut off the most sensors come first.
std::vector<WeakPoint> single_points_of_failure(const Campus& campus, const LinkRates& rates);

// Takes down every link of `relay`.
void take_down(const Campus& campus, NodeId relay, LinkRates& rates);

}  // namespace grove
