#include "model/campus/slice.h"

#include <queue>

#include "model/campus/gateway_hosts.h"
#include "model/campus/limits.h"
#include "model/campus/numbering.h"

namespace grove {
namespace {

// For each node, the rate of the thinnest link on its best path to the collector, or 0.
IdTable<double> best_path_rates(const Campus& campus) {
  auto links_at = campus.nodes.alike<std::vector<const Link*>>();
  for (const Link& link : campus.links) {
    for (const NodeId end : {link.a, link.b}) links_at[end].push_back(&link);
  }
  auto rates = campus.nodes.alike<double>();
  std::priority_queue<std::pair<double, NodeId>> reached;
  for (reached.emplace(max_mbps, collector_node); !reached.empty();) {
    const auto [mbps, node] = reached.top();
    reached.pop();
    if (rates[node] != 0) continue;
    rates[node] = mbps;
    for (const Link* link : links_at[node])
      reached.emplace(std::min(mbps, link->mbps), link->a == node ? link->b : link->a);
  }
  return rates;
}

template <class Entry>
IdTable<Entry> sparse_table(std::map<std::uint32_t, Entry> by_id, std::size_t end, Entry blank) {
  std::vector<std::uint32_t> ids;
  std::vector<Entry> entries;
  entries.reserve(by_id.size() + 1);
  for (auto& [id, entry] : by_id) {
    ids.push_back(id);
    entries.push_back(std::move(entry));
  }
  return {std::make_shared<const SparseIds>(std::move(ids), end), std::move(entries), std::move(blank)};
}

bool has_own(const Campus& campus, SegmentId id) {
  return id < campus.segments.size() && !campus.segments[id].is_foreign();
}

}  // namespace

// Gathers entries. Those of a later call of add() replace those of an earlier one, unless they say less.
class Slicer::Builder {
 public:
  explicit Builder(const Campus& campus)
      : campus_(campus),
        slice_{.name = campus.name,
               .version = campus.version,
               .grace = campus.grace,
               .outage = campus.outage,
               .round_period = campus.round_period,
               .retention = campus.retention,
               .origin = campus.origin,
               .group_by = campus.group_by,
               .metrics = campus.metrics,
               .former_error_codes = campus.former_error_codes},
        nodes_{{collector_node, campus.nodes[collector_node]}} {}

  void add(const Slicer& from, SegmentIds segments) {
    std::erase_if(segments, [&](SegmentId id) { return !has_own(from.campus_, id); });
    std::map<const GatewayEntry*, SegmentIds> gateways;
    for (const SegmentId id : segments) {
      add_segment(from, id, segments);
      for (const GatewayEntry* gateway : from.gateways_by_segment_[id]) gateways[gateway].insert(id);
    }
    for (const auto& [gateway, shared] : gateways) add_gateway(from, *gateway, shared);
  }

  void forget_gateways() { slice_.gateways.clear(); }

  Campus finish() && {
    slice_.series = sparse_table(std::move(series_), campus_.series.size(), {});
    slice_.sensors = sparse_table(std::move(sensors_), campus_.sensors.size(), Sensor::blank());
    slice_.segments = sparse_table(std::move(segments_), campus_.segments.size(), {});
    slice_.nodes = sparse_table(std::move(nodes_), campus_.nodes.size(), Node::blank());
    count_sensors_in_service(slice_);
    return std::move(slice_);
  }

 private:
  void add_segment(const Slicer& from, SegmentId id, const SegmentIds& own) {
    const Campus& campus = from.campus_;
    segments_[id] = campus.segments[id];
    for (const NodeId relay : campus.segments[id].relays) add_relay(from, relay);
    for (const SensorId sensor : from.sensors_by_segment_[id]) {
      Sensor& copy = add_sensor(campus, sensor);
      copy.own_tags = numbering_.tag_set(campus.tag_sets[campus.sensors[sensor].own_tags]);
      if (Tags& group = series_[copy.series].group; group.empty()) group = campus.series[copy.series].group;
      const auto ids = from.ids_by_lasting_name_.find(campus.lasting_name(sensor));
      if (ids == from.ids_by_lasting_name_.end() || !followed_.insert(&ids->second).second) continue;
      for (const SensorId other : ids->second) {
        if (!own.contains(campus.sensors[other].segment)) add_foreign_id(from, other);
      }
    }
  }

  // Without its tags or those of its series.
  Sensor& add_sensor(const Campus& campus, SensorId id) {
    Sensor& sensor = sensors_[id] = campus.sensors[id];
    sensor.own_tags = 0;
    series_.try_emplace(sensor.series, Series{campus.series[sensor.series].metric});
    if (campus.lasting_names.contains(id)) slice_.lasting_names[id] = campus.lasting_name(id);
    if (campus.former_calibrations.contains(id))
      slice_.former_calibrations[id] = campus.former_calibrations.at(id);
    return sensor;
  }

  void add_foreign_id(const Slicer& from, SensorId id) {
    const Campus& campus = from.campus_;
    const SegmentId segment = add_sensor(campus, id).segment;
    segments_.try_emplace(segment, Segment{Segment::foreign_name(segment), {collector_node}, min_mbps});
    const SensorId first_id = from.sensors_by_segment_[segment].front();
    const Sensor& first = campus.sensors[first_id];
    sensors_.try_emplace(first_id, Sensor{"", first.series, segment, first.added_in, first.added_in});
    series_.try_emplace(first.series, Series{campus.series[first.series].metric});
  }

  void add_relay(const Slicer& from, NodeId id) {
    const Campus& campus = from.campus_;
    const Node& relay = campus.nodes[id];
    if (const auto address = campus.addresses.find(relay.name); address != campus.addresses.end())
      slice_.addresses[relay.name] = address->second;
    if (nodes_.insert_or_assign(id, relay).second && from.path_mbps_[id] != 0)
      slice_.links.push_back({id, collector_node, from.path_mbps_[id]});
  }

  // Its other options and patterns may name things of other sites.
  void add_gateway(const Slicer& from, const GatewayEntry& gateway, const SegmentIds& shared) {
    GatewayEntry entry{.name = gateway.name, .host = gateway.host, .hosts = gateway.hosts};
    std::vector<SensorId> sensors;
    const std::vector<std::string> patterns = sensor_patterns(gateway);
    for (const SegmentId id : shared) {
      entry.segments.push_back(from.campus_.segments[id].name);
      if (!patterns.empty())
        std::ranges::copy(from.campus_.segments[id].sensors, std::back_inserter(sensors));
    }
    for (const std::string& pattern : patterns) {
      const std::vector alone{pattern};
      if (std::ranges::any_of(sensors,
                              [&](SensorId id) { return matches_any(alone, from.campus_.sensors[id].name); }))
        entry.options.push_back("--sensors=" + pattern);
    }
    if (patterns.empty() || !entry.options.empty()) slice_.gateways.push_back(std::move(entry));
  }

  const Campus& campus_;
  Campus slice_;
  Numbering numbering_{slice_};
  std::map<SeriesId, Series> series_;
  std::map<SensorId, Sensor> sensors_;
  std::map<SegmentId, Segment> segments_;
  std::map<NodeId, Node> nodes_;
  std::set<const std::vector<SensorId>*> followed_;
};

Slicer::Slicer(const Campus& campus)
    : campus_(campus),
      index_(campus),
      sensors_by_segment_(campus.segments.alike<std::vector<SensorId>>()),
      gateways_by_segment_(campus.segments.alike<std::vector<const GatewayEntry*>>()),
      path_mbps_(best_path_rates(campus)) {
  // Only a sensor's last id can be in service.
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    sensors_by_segment_[sensor.segment].push_back(id);
    const std::string_view name = campus.lasting_name(id);
    if (sensor.retired() || ids_by_lasting_name_.contains(name)) ids_by_lasting_name_[name].push_back(id);
  });
  const ReserveChoice choice(campus, index_);
  for (const GatewayEntry& gateway : campus.gateways) {
    const std::vector<std::string_view> hosts = choice.hosts_of(gateway);
    for (const SegmentId id : index_.matching(gateway.segments)) {
      gateways_by_segment_[id].push_back(&gateway);
      for (const std::string_view host : hosts) segments_by_host_[host].insert(id);
    }
  }
}

SegmentIds Slicer::segments_at(const std::string& host) const {
  const auto found = segments_by_host_.find(host);
  return found == segments_by_host_.end() ? SegmentIds() : found->second;
}

Campus Slicer::slice(const SegmentIds& segments) const {
  Builder builder(campus_);
  builder.add(*this, segments);
  return std::move(builder).finish();
}

Campus Slicer::slice(const SegmentIds& segments, const Slicer& earlier) const {
  SegmentIds lacking = segments;
  std::erase_if(lacking, [&](SegmentId id) { return has_own(campus_, id); });
  Builder builder(campus_);
  builder.add(earlier, lacking);
  builder.forget_gateways();
  builder.add(*this, segments);
  return std::move(builder).finish();
}

SegmentIds own_segments(const Campus& campus) {
  SegmentIds ids;
  campus.segments.for_each([&](SegmentId id, const Segment& segment) {
    if (!segment.is_foreign()) ids.insert(id);
  });
  return ids;
}

}  // namespace grove
