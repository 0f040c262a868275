#pragma once

#include <set>
#include <string>
#include <vector>

#include "nodes/api/health.h"

namespace grove {

struct SegmentTrouble : Trouble {
  std::string segment;
  bool is_of_gateway = true;  // Otherwise its kind has lost Trouble::sender_prefix.

  std::string sentence() const;
};

// What the gateways and other sources report: one entry for each segment and kind.
std::vector<SegmentTrouble> gateway_troubles(const Health& health);

// A line for each kind that is a problem, however many segments have it.
std::vector<std::string> trouble_problems(const Health& health);

// Those of which every gateway has lately reported to the leader.
std::set<SegmentId> segments_heard_from(const Health& health);

}  // namespace grove
