#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "model/campus/campus.h"

// A gateway picks its segments and sensors by names and shell patterns.
namespace grove {

using SegmentIds = std::set<SegmentId>;

bool matches_any(const std::vector<std::string>& patterns, const std::string& name);
// Those of its `--sensors` options. With none it has all the sensors of its segments.
std::vector<std::string> sensor_patterns(const GatewayEntry& gateway);

// How many gateways the campus names for each segment that has sensors. Those with none are left out.
std::map<SegmentId, std::uint32_t> gateway_counts(const Campus& campus);

// Finds segments, retired ones too. The campus must outlive the index.
class SegmentIndex {
 public:
  explicit SegmentIndex(const Campus& campus);

  // It tries only the names that start as a pattern does.
  SegmentIds matching(const std::vector<std::string>& patterns) const;

 private:
  const Campus& campus_;
  std::vector<std::pair<std::string_view, SegmentId>> by_name_;
};

}  // namespace grove
