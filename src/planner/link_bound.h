#pragma once

#include <algorithm>
#include <vector>

#include "planner/cut.h"
#include "planner/packing.h"

namespace grove::planning {

inline constexpr double bound_tolerance = 1e-3;

// The flow model's bound on links lies in [reached, limit].
struct LinkBound {
  double reached = 0;
  double limit = unlimited;
  std::vector<ArcId> limiting_arcs;  // Their rates alone prove `limit`.

  bool is_settled(double enough) const { return reached >= std::min(limit, enough) * (1 - bound_tolerance); }
};

// Solves the model's linear program, by cutting planes from above and from `packing` upwards, until it is
// settled or has taken `max_work` steps.
LinkBound solve_link_bound(const Network& network, const Cut& cut, const Packing& packing, double enough,
                           std::size_t max_work);

}  // namespace grove::planning
