#include "model/campus/restored_ids.h"

#include <set>

namespace grove {
namespace {

template <class Entry, class Identity>
bool is_prefix(const std::vector<Entry>& earlier, const std::vector<Entry>& later, Identity identity) {
  return std::ranges::mismatch(earlier, later, {}, identity, identity).in1 == earlier.end();
}

auto scale_of(const Metric& metric) {
  return std::tuple(metric.name, to_string(metric.min), to_string(metric.resolution), metric.steps);
}

}  // namespace

bool keeps_ids(const Campus& earlier, const Campus& later) {
  return is_prefix(earlier.nodes, later.nodes, &Node::name) &&
         is_prefix(earlier.segments, later.segments, &Segment::name) &&
         is_prefix(earlier.metrics, later.metrics, scale_of) &&
         is_prefix(earlier.series, later.series,
                   [](const Series& one) { return std::tie(one.metric, one.group); }) &&
         is_prefix(earlier.sensors, later.sensors,
                   [](const Sensor& one) { return std::tie(one.name, one.series, one.segment); });
}

bool has_new_ways(const Campus& earlier, const Campus& later) {
  std::set<std::pair<NodeId, NodeId>> links;
  for (const Link& link : earlier.links) links.insert(std::minmax(link.a, link.b));
  const auto is_new = [&](const Link& link) { return !links.contains(std::minmax(link.a, link.b)); };
  for (std::size_t id = 0; id < std::min(earlier.segments.size(), later.segments.size()); ++id) {
    for (const NodeId relay : later.segments[id].relays) {
      if (std::ranges::count(earlier.segments[id].relays, relay) == 0) return true;
    }
  }
  return std::ranges::any_of(later.links, is_new);
}

bool keeps_id(const Campus& earlier, const Campus& later, SensorId sensor) {
  const auto meaning_in = [&](const Campus& campus) {
    const Sensor& one = campus.sensors[sensor];
    const Metric& metric = campus.metric_of(sensor);
    return std::tuple(one.name, one.segment, campus.segments[one.segment].name, scale_of(metric),
                      metric.unit);
  };
  return sensor < later.sensors.size() && meaning_in(earlier) == meaning_in(later);
}

Campus apply_edit_knowing(const Campus& current, const Campus& known, const Campus& as_written) {
  if (known.version <= current.version || !keeps_ids(current, known)) return apply_edit(current, as_written);
  Campus next = apply_edit(known, as_written);
  keep_keys_shut_out(next, current);
  next.version = current.version + 1;
  for (SensorId id = 0; id < next.sensors.size(); ++id) {
    Sensor& sensor = next.sensors[id];
    const bool is_new = id >= current.sensors.size();
    sensor.added_in = is_new ? next.version : current.sensors[id].added_in;
    if (sensor.retired())
      sensor.retired_in =
          is_new || !current.sensors[id].retired() ? next.version : current.sensors[id].retired_in;
  }
  return next;
}

}  // namespace grove
