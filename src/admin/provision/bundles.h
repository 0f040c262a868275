#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "admin/provision/apply.h"
#include "admin/provision/stated_addresses.h"

namespace grove::admin {

// Throws UserError for a gateway that could not start, or for two nodes whose units would have one name.
void check_units(const Topology& topology);

// Packs the nodes' folders into a bundle for each machine. A machine that has lost its last node gets an
// empty one, which ends its units. Returns those that their machines need, or all if the nodes' state is
// unknown.
std::vector<ChangedBundle> write_bundles(const Deployment& deployment, const Topology& topology,
                                         const StatedAddresses& addresses, NodeState state);

}  // namespace grove::admin
