#include "lab/load/lane.h"

#include "lab/load/draws.h"
#include "lab/load/recording.h"

namespace grove::load {

std::string building_of(const Campus& campus, SegmentId id) {
  const Segment& segment = campus.segments[id];
  const auto tag = segment.tags.find("building");
  return tag != segment.tags.end() ? tag->second : campus.nodes[segment.relays.front()].name;
}

std::vector<Lane> lanes_of(const Campus& campus, const check::Census& census, SegmentId segment,
                           const LoadOptions& options) {
  const auto draw = [&](Draw what, SensorId id) { return fraction_at(key_of(options.seed, what), id); };
  const auto own = options.own_loggers.find(segment);
  const std::vector<Micros>& loggers = own == options.own_loggers.end() ? options.loggers : own->second;
  std::vector<Lane> lanes;
  for (const SensorId id : campus.segments[segment].sensors) {
    LoadSensor sensor{.id = id,
                      .series = census.at(campus.sensors[id].name),
                      .steps = campus.metric_of(id).steps,
                      .dead = draw(Draw::dead, id) < options.dead_share};
    if (options.recording) {
      const std::span traces = options.recording->traces_for(campus.metric_of(id));
      sensor.trace = traces[static_cast<std::size_t>(draw(Draw::trace, id) * traces.size())];
    }
    const bool late = !sensor.dead && draw(Draw::late, id) < options.late_share;
    if (!lanes.empty() && !late && !options.source_per_sensor && lanes.front().lateness == 0) {
      lanes.front().sensors.push_back(sensor);
      continue;
    }
    const auto lateness = least_lateness + static_cast<Micros>(draw(Draw::lateness, id) *
                                                               (options.most_lateness - least_lateness));
    lanes.push_back({segment, building_of(campus, segment), {sensor}, late ? lateness : 0, loggers});
    if (!options.round_trips.empty()) lanes.back().round_trip = options.round_trips[segment];
    if (!late && lanes.front().lateness > 0) std::swap(lanes.front(), lanes.back());
  }
  // At full speed late sensors trail the first lane, so it cannot be late itself.
  if (!lanes.empty()) lanes.front().lateness = 0;
  return lanes;
}

}  // namespace grove::load
