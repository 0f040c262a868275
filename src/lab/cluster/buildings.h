#pragma once

#include <vector>

#include "model/campus/campus.h"

namespace grove::lab {

// Groups of relays that belong together. The campus file has no fixed word for a building, so this takes
// the segments' tag whose values best follow the links. Relays outside every building form one more group.
// Inside a group, relays that are near in the list are near in the graph.
std::vector<std::vector<NodeId>> find_buildings(const Campus& campus);

}  // namespace grove::lab
