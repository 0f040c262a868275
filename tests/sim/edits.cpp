#include "sim/edits.h"

#include <algorithm>

namespace grove::sim {
namespace {

void add_relay(CampusFile& file, Random& random) {
  const std::string name = "relay-" + std::to_string(random.bits());
  file.links.push_back({name, random.among(file.relays), random.among(file.links).mbps});
  if (random.one_in(2)) file.links.push_back({name, file.collector, random.among(file.links).mbps});
  file.relays.push_back(name);

  CampusFile::SegmentEntry& neighbour = random.among(file.segments);
  if (random.one_in(2)) return neighbour.relays.push_back(name);
  file.segments.push_back({name, {name}, neighbour.mbps, neighbour.tags, {}});
}

// With the sensors of its segments it would take their sources' only way in, so a home stays.
void retire_relay(CampusFile& file, Random& random) {
  const std::string name = random.among(file.relays);
  const auto is_home = [&](const CampusFile::SegmentEntry& segment) {
    return segment.relays.front() == name;
  };
  if (std::ranges::any_of(file.segments, is_home)) return;
  std::erase(file.relays, name);
  std::erase_if(file.links,
                [&](const CampusFile::LinkEntry& link) { return link.a == name || link.b == name; });
  for (CampusFile::SegmentEntry& segment : file.segments) std::erase(segment.relays, name);
}

void add_sensors(CampusFile& file, Random& random) {
  const auto& examples = random.among(file.segments).sensors;
  if (examples.empty()) return;
  CampusFile::SensorEntry sensor = examples.front();
  sensor.name = "sensor-" + std::to_string(random.bits());
  sensor.metric = random.among(file.metrics).name;
  sensor.count = random.between(1, 3);
  (random.one_in(2) ? file.segments.back() : random.among(file.segments)).sensors.push_back(sensor);
}

void retire_sensors(CampusFile& file, Random& random) {
  auto& sensors = random.among(file.segments).sensors;
  if (sensors.empty()) return;
  if (sensors.back().count > 1U) {
    --*sensors.back().count;
  } else if (sensors.size() > 1) {
    sensors.pop_back();
  }
}

}  // namespace

std::string_view edit_campus(CampusFile& file, Random& random) {
  switch (random.below(8)) {
    case 0:
      add_relay(file, random);
      add_sensors(file, random);
      return "adds a relay";
    case 1:
      retire_relay(file, random);
      return "retires a relay";
    case 2:
      add_sensors(file, random);
      return "adds sensors";
    case 3:
      retire_sensors(file, random);
      return "retires sensors";
    case 4:
      file.links.push_back(
          {random.among(file.relays), random.among(file.relays), random.among(file.links).mbps});
      return "adds a link";
    case 5:
      if (file.links.size() > 1) file.links.erase(file.links.begin() + random.below(file.links.size()));
      return "retires a link";
    case 6:
      random.among(file.links).mbps *= random.pick({0.5, 4.0});
      return "changes a rate";
    default:
      random.among(file.metrics).min.units -= 1;
      return "changes a metric, which replaces its sensors";
  }
}

}  // namespace grove::sim
