#include "model/campus/restored_ids.h"

namespace grove {
namespace {

template <class Entry, class Identity>
bool is_prefix(const std::vector<Entry>& earlier, const std::vector<Entry>& later, Identity identity) {
  return std::ranges::mismatch(earlier, later, {}, identity, identity).in1 == earlier.end();
}

}  // namespace

bool keeps_ids(const Campus& earlier, const Campus& later) {
  return is_prefix(earlier.nodes, later.nodes, &Node::name) &&
         is_prefix(earlier.segments, later.segments, &Segment::name) &&
         is_prefix(earlier.metrics, later.metrics,
                   [](const Metric& one) {
                     return std::tuple(one.name, to_string(one.min), to_string(one.resolution), one.steps);
                   }) &&
         is_prefix(earlier.series, later.series,
                   [](const Series& one) { return std::tie(one.metric, one.group); }) &&
         is_prefix(earlier.sensors, later.sensors,
                   [](const Sensor& one) { return std::tie(one.name, one.series, one.segment); });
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
