#include "model/campus/lookup.h"

namespace grove {

std::optional<NodeId> find_node(const Campus& campus, std::string_view name) {
  for (NodeId id = 0; id < campus.nodes.size(); ++id) {
    if (campus.nodes[id].name == name && !campus.nodes[id].retired) return id;
  }
  return std::nullopt;
}

std::optional<SegmentId> find_segment(const Campus& campus, std::string_view name) {
  for (SegmentId id = 0; id < campus.segments.size(); ++id) {
    if (campus.segments[id].name == name && !campus.segments[id].relays.empty()) return id;
  }
  return std::nullopt;
}

Tags sensor_tags(const Campus& campus, SensorId sensor) {
  Tags tags = campus.tag_sets[campus.sensors[sensor].own_tags];
  const Tags& inherited = campus.segments[campus.sensors[sensor].segment].tags;
  tags.insert(inherited.begin(), inherited.end());
  return tags;
}

std::string_view tag_of(const Campus& campus, const Sensor& sensor, const std::string& name) {
  for (const Tags* tags : {&campus.tag_sets[sensor.own_tags], &campus.segments[sensor.segment].tags}) {
    if (const auto found = tags->find(name); found != tags->end()) return found->second;
  }
  return {};
}

}  // namespace grove
