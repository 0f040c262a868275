#pragma once

#include <vector>

#include "plan/cut.h"
#include "plan/packing.h"

namespace grove::planning {

// The flow model's bound on links lies in [reached, limit].
struct LinkBound {
  double reached = 0;
  double limit = unlimited;
  std::vector<ArcId> limiting_arcs;  // Their rates alone prove `limit`.
};

// Solves the model's linear program, by cutting planes from above and from `packing` upwards. It stops
// once the two are within 0.1%, on reaching `enough`, or after `max_work` steps.
LinkBound solve_link_bound(const Network& network, const Cut& cut, const Packing& packing, double enough,
                           std::size_t max_work);

}  // namespace grove::planning
