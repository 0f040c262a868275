#include "gateway/host/guarded_segments.h"

namespace grove::gateway {

// An edit's bundles reach the hosts one after the other, and a former host gets none. So a segment that the
// gateway is about to gain or lose must not keep them apart.
std::vector<std::string> guarded_segments(const Host& host) {
  const Campus& campus = *host.campus();
  const std::set<SegmentId>& leased = host.membership.leased_segments();
  const auto entry = std::ranges::find(campus.gateways, host.settings.gateway, &GatewayEntry::name);
  std::vector<std::string> names;
  for (const SegmentId id : SegmentIndex(campus).matching(host.settings.choice.segments)) {
    const Segment& segment = campus.segments[id];
    if (!segment.relays.empty() && (leased.empty() || leased.contains(id)) &&
        (entry == campus.gateways.end() || matches_any(entry->segments, segment.name)))
      names.push_back(segment.name);
  }
  return names;
}

}  // namespace grove::gateway
