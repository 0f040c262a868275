#pragma once

#include <string>
#include <vector>

#include "planner/bound.h"
#include "planner/plan.h"
#include "planner/weak_points.h"

namespace grove {

// All that `grove plan` says of one campus.
struct Assessment {
  Plan plan;
  Bound bound;
  double single_tree_rounds_per_s = 0;  // The best one found.
  std::uint32_t most_hops = 0;
  std::size_t sensors_cut_off = 0;
};

Assessment assess(const Campus& campus, const LinkRates& rates);

// Changes that an operator wonders about, by name.
struct WhatIf {
  struct LinkChange {
    std::string a;
    std::string b;
    double mbps = 0;  // 0 takes the link away. A pair with no link gets one.
  };

  std::vector<std::string> without_relays;
  std::vector<LinkChange> links;

  bool empty() const { return without_relays.empty() && links.empty(); }
};

// Adds any new links to `campus` and returns the changed rates. Throws UserError naming what is wrong.
LinkRates suppose(Campus& campus, const WhatIf& changes);

}  // namespace grove
