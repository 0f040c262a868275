#include "protocol/source/source_config.h"

#include "model/campus/campus.h"
#include "protocol/rows/row_layout.h"
#include "protocol/seats/sensors_digest.h"

namespace grove {
namespace {

// One huge segment must not shrink every other source's buffer to a few rounds.
constexpr std::size_t max_bytes_per_round = 1024;

std::size_t largest_row_bytes(const Campus& campus) {
  const auto sensor_count = [](const Segment& segment) { return segment.sensors.size(); };
  const std::size_t sensors =
      sensor_count(*std::ranges::max_element(campus.segments.stored(), {}, sensor_count));
  return sensors * sizeof(Cell) *
         RowLayout::columns_for(std::ranges::max_element(campus.metrics, {}, &Metric::steps)->steps);
}

}  // namespace

std::vector<Peer> relays_of(const Campus& campus, SegmentId segment) {
  std::vector<Peer> relays;
  for (const NodeId relay : campus.segments[segment].relays)
    relays.push_back({Peer::Role::relay, campus.nodes[relay].name});
  return relays;
}

SourceConfig source_config(const Campus& campus, std::span<const SensorId> sensors, std::uint64_t token) {
  const SegmentId segment = campus.sensors[sensors.front()].segment;
  SourceConfig config{
      .relays = relays_of(campus, segment), .mbps = campus.segments[segment].mbps, .token = token};
  SensorSet set;
  for (const SensorId id : sensors) {
    config.sensors.push_back({id, campus.sensors[id].series, campus.metric_of(id).steps});
    set.append(id);
  }
  config.sensors_digest = sensors_digest(campus, set);
  config.bytes_per_round = std::min(largest_row_bytes(campus), max_bytes_per_round);
  return config;
}

}  // namespace grove
