#pragma once

#include "lab/cluster/layout.h"

namespace grove::lab {

// Adds up the kernel's counters for the nodes' open connections, with the headers that the bytes would have
// at MTU 1500. A connection does not tell its segment, so a relay's sources count as its first segment.
// Links to other hosts are left out.
std::vector<Traffic> socket_traffic(const Layout& layout, const std::vector<NodeProcess>& nodes);

}  // namespace grove::lab
