#include "source/source_config.h"

#include "campus/campus.h"
#include "ledger/sensors_digest.h"

namespace grove {

SourceConfig source_config(const Campus& campus, std::span<const SensorId> sensors, std::uint64_t token) {
  const Segment& segment = campus.segments[campus.sensors[sensors.front()].segment];
  SourceConfig config{.mbps = segment.mbps, .token = token};
  for (const NodeId relay : segment.relays)
    config.relays.push_back({Peer::Role::relay, campus.nodes[relay].name});
  SensorSet set;
  for (const SensorId id : sensors) {
    config.sensors.push_back({id, campus.sensors[id].series, campus.metric_of(id).steps});
    set.append(id);
  }
  config.sensors_digest = sensors_digest(campus, set);
  return config;
}

}  // namespace grove
