#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "model/campus/campus.h"

namespace grove {

// Finds sensors in service by name, in any Unicode form. The campus must outlive the index.
class SensorIndex {
 public:
  explicit SensorIndex(const Campus& campus);

  std::optional<SensorId> find(std::string_view name) const;
  // The first sensor whose name an earlier one has. A checked campus has none.
  std::optional<SensorId> first_duplicate() const { return first_duplicate_; }

 private:
  struct Found {
    std::size_t slot;  // The one with this exact name, or else the empty one where it belongs.
    std::optional<SensorId> sensor;
  };

  Found search(std::string_view name) const;

  const IdTable<Sensor>* sensors_;
  std::vector<SensorId> slots_;  // Open addressing, at four bytes a slot: campuses have millions of names.
  std::optional<SensorId> first_duplicate_;
};

// These scan, and leave out what is retired.
std::optional<NodeId> find_node(const Campus& campus, std::string_view name);
std::optional<SegmentId> find_segment(const Campus& campus, std::string_view name);

// The segment's tags and the sensor's own, which win.
Tags sensor_tags(const Campus& campus, SensorId sensor);
// One of those, or empty.
std::string_view tag_of(const Campus& campus, const Sensor& sensor, const std::string& name);

}  // namespace grove
