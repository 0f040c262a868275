#pragma once

#include <string>
#include <vector>

#include "nodes/api/health.h"

namespace grove {

struct SegmentTrouble : Trouble {
  std::string segment;

  std::string sentence() const;
};

// What the gateways report: one entry for each segment and kind.
std::vector<SegmentTrouble> gateway_troubles(const Health& health);

}  // namespace grove
