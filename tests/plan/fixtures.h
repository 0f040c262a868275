#pragma once

#include <cstdint>
#include <vector>

#include "planner/plan.h"

namespace grove::plan_test {

// Relays 1..`relays` and the given links, with no sensors yet. Its one metric has 10,000 steps.
Campus bare_campus(NodeId relays, std::vector<Link> links);

// Adds a segment with `sensors` sensors of `series`, which is made if it is new.
void add_segment(Campus& campus, std::vector<NodeId> relays, SeriesId series, std::uint32_t sensors = 10,
                 double mbps = 1e6);

// A ring, chain or mesh, with uneven links, relays without sensors, and series that span any of the others.
Campus random_campus(std::uint32_t seed, NodeId most_relays);

// The bound as the flow model defines it, with a flow for every series and home and no shortcuts.
double plain_bound(const Campus& campus);

// The best rate of any mix of spanning trees, found by listing them all.
double best_spanning_rate(const Campus& campus);

// Checks all that plan.h promises, with arithmetic of its own.
void expect_valid(const Campus& campus, const LinkRates& rates, const Plan& plan);

}  // namespace grove::plan_test
