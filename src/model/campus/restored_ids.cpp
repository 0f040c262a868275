#include "model/campus/restored_ids.h"

#include <set>

#include "model/campus/patterns.h"

namespace grove {
namespace {

template <class Entry, class IsSame>
bool is_prefix(const IdTable<Entry>& earlier, const IdTable<Entry>& later, IsSame is_same) {
  bool holds = earlier.size() <= later.size();
  earlier.for_each([&](std::uint32_t id, const Entry& entry) {
    holds = holds && (!later.stores(id) || is_same(entry, later[id]));
  });
  return holds;
}

auto scale_of(const Metric& metric) {
  return std::tuple(metric.name, to_string(metric.min), to_string(metric.resolution), metric.steps,
                    metric.band_edges);
}

}  // namespace

bool keeps_ids(const Campus& earlier, const Campus& later) {
  const bool has_slice = earlier.is_slice() || later.is_slice();
  const auto agree = [&](const auto& one, const auto& other) {
    return one == other || (has_slice && (one.empty() || other.empty()));
  };
  const auto is_same_node = [](const Node& one, const Node& other) { return one.name == other.name; };
  const auto is_same_segment = [](const Segment& one, const Segment& other) {
    return one.name == other.name || one.is_foreign() || other.is_foreign();
  };
  const auto is_same_series = [&](const Series& one, const Series& other) {
    return one.metric == other.metric && agree(one.group, other.group);
  };
  const auto is_same_sensor = [&](const Sensor& one, const Sensor& other) {
    return one.series == other.series && one.segment == other.segment && agree(one.name, other.name);
  };
  return std::ranges::mismatch(earlier.metrics, later.metrics, {}, scale_of, scale_of).in1 ==
             earlier.metrics.end() &&
         is_prefix(earlier.nodes, later.nodes, is_same_node) &&
         is_prefix(earlier.segments, later.segments, is_same_segment) &&
         is_prefix(earlier.series, later.series, is_same_series) &&
         is_prefix(earlier.sensors, later.sensors, is_same_sensor);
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
  return std::ranges::any_of(later.links, is_new) ||
         !std::ranges::includes(gateway_counts(earlier), gateway_counts(later));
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

void join_versions(Campus& next, const Campus& before) {
  for (SensorId id = 0; id < next.sensors.size(); ++id) {
    Sensor& sensor = next.sensors[id];
    const bool is_new = id >= before.sensors.size();
    sensor.added_in = is_new ? next.version : before.sensors[id].added_in;
    if (sensor.retired())
      sensor.retired_in =
          is_new || !before.sensors[id].retired() ? next.version : before.sensors[id].retired_in;
  }
}

Campus apply_edit_knowing(const Campus& current, const Campus& known, const Campus& as_written) {
  if (known.version <= current.version || !keeps_ids(current, known)) return apply_edit(current, as_written);
  Campus next = apply_edit(known, as_written);
  keep_keys_shut_out(next, current);
  next.version = current.version + 1;
  join_versions(next, current);
  return next;
}

}  // namespace grove
