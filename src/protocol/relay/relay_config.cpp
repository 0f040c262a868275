#include "protocol/relay/relay_config.h"

#include <algorithm>

#include "model/campus/campus.h"

namespace grove {

RelayConfig relay_config(const Campus& campus, NodeId relay, unsigned replica_count) {
  RelayConfig config{relay, neighbours_of(campus, relay, replica_count)};
  for (SegmentId id = 0; id < campus.segments.size(); ++id) {
    const Segment& segment = campus.segments[id];
    if (std::ranges::find(segment.relays, relay) == segment.relays.end()) continue;
    config.segments.push_back(
        {id, segment.name, segment.mbps, static_cast<std::uint32_t>(segment.sensors.size())});
  }
  return config;
}

}  // namespace grove
