#pragma once

#include "lab/cluster/layout.h"

// With kernel links on many hosts, a connection to a node elsewhere first crosses its wire on this host. The
// listening namespace then passes it to that node's host, under this host's own address. So both directions
// are limited here, the network sees only the hosts' addresses, and the host's own queues stay as they are.
namespace grove::lab {

void create_uplink(const LabNames& names);
// Says which host each port is on. Call it again after an edit.
void route_uplink(const Layout& layout);
void remove_uplink(const LabNames& names);  // It need not exist.

}  // namespace grove::lab
