#include "model/campus/patterns.h"

#include <fnmatch.h>

namespace grove {
namespace {

bool matches(const std::string& pattern, const std::string& name) {
  return pattern == name || ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

std::string_view plain_start(std::string_view pattern) {
  return pattern.substr(0, pattern.find_first_of("*?[\\"));
}

}  // namespace

bool matches_any(const std::vector<std::string>& patterns, const std::string& name) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) { return matches(pattern, name); });
}

std::vector<std::string> sensor_patterns(const GatewayEntry& gateway) {
  constexpr std::string_view joined = "--sensors=";
  std::vector<std::string> patterns;
  bool is_pattern = false;
  for (const std::string& word : gateway.options) {
    if (word.starts_with('-')) {
      is_pattern = word == "--sensors" || word.starts_with(joined);
      if (word.starts_with(joined)) patterns.push_back(word.substr(joined.size()));
    } else if (is_pattern) {
      patterns.push_back(word);
    }
  }
  return patterns;
}

SegmentIndex::SegmentIndex(const Campus& campus) : campus_(campus) {
  campus.segments.for_each([&](SegmentId id, const Segment& segment) {
    if (!segment.is_foreign()) by_name_.emplace_back(segment.name, id);
  });
  std::ranges::sort(by_name_);
}

SegmentIds SegmentIndex::matching(const std::vector<std::string>& patterns) const {
  SegmentIds found;
  for (const std::string& pattern : patterns) {
    const std::string_view start = plain_start(pattern);
    for (auto next = std::ranges::lower_bound(by_name_, std::pair(start, SegmentId{0}));
         next != by_name_.end() && next->first.starts_with(start); ++next) {
      if (matches(pattern, campus_.segments[next->second].name)) found.insert(next->second);
      if (start == pattern) break;
    }
  }
  return found;
}

std::map<SegmentId, std::uint32_t> gateway_counts(const Campus& campus) {
  std::map<SegmentId, std::uint32_t> counts;
  const SegmentIndex index(campus);
  for (const GatewayEntry& gateway : campus.gateways) {
    for (const SegmentId segment : index.matching(gateway.segments)) {
      if (!campus.segments[segment].sensors.empty()) ++counts[segment];
    }
  }
  return counts;
}

}  // namespace grove
