#pragma once

#include <vector>

#include "model/campus/campus.h"

namespace grove::lab {

inline constexpr unsigned max_hosts = 1000;

// The index of each node's host. A segment's load runs with its home relay.
using Placement = std::vector<unsigned>;

// Deterministic. Replica n is on host (n - 1) % host_count, and has it to itself if hosts are plenty.
// A building is split only to use hosts that would be idle, or if it is over twice a host's share.
Placement place_relays(const Campus& campus, unsigned replica_count, unsigned host_count);

// Puts each relay that an edit added beside a neighbour. No relay moves.
void place_new_relays(const Campus& campus, Placement& placement);

}  // namespace grove::lab
