#pragma once

#include <map>

#include "base/machine.h"

namespace grove {

// The long and lossy network that a benchmark imagines between a relay and one of its peers.
struct WidePath {
  Micros round_trip = 0;
  double loss = 0;  // The share of packets that are lost, each way. It is under 1.
};

using WidePaths = std::map<Peer, WidePath>;

}  // namespace grove
