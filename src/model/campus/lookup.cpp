#include "model/campus/lookup.h"

#include <bit>
#include <limits>

namespace grove {
namespace {

constexpr SensorId empty_slot = std::numeric_limits<SensorId>::max();

}  // namespace

SensorIndex::SensorIndex(const Campus& campus)
    : sensors_(&campus.sensors), slots_(std::bit_ceil(campus.sensors.size() * 2 + 1), empty_slot) {
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    if (campus.sensors[id].retired()) continue;
    SensorId& slot = slots_[slot_of(campus.sensors[id].name)];
    if (slot == empty_slot) {
      slot = id;
    } else if (!first_duplicate_) {
      first_duplicate_ = id;
    }
  }
}

std::size_t SensorIndex::slot_of(std::string_view name) const {
  for (std::size_t probe = std::hash<std::string_view>{}(name);; ++probe) {
    const std::size_t slot = probe & (slots_.size() - 1);
    if (slots_[slot] == empty_slot || (*sensors_)[slots_[slot]].name == name) return slot;
  }
}

std::optional<SensorId> SensorIndex::find(std::string_view name) const {
  const SensorId id = slots_[slot_of(name)];
  return id == empty_slot ? std::nullopt : std::optional(id);
}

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

}  // namespace grove
