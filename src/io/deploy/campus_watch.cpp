#include "io/deploy/campus_watch.h"

#include <numeric>

#include "model/campus/lookup.h"

namespace grove {

bool keeps_ids_of(const Campus& edited, const Campus& earlier) {
  if (edited.sensors.size() < earlier.sensors.size() || edited.metrics.size() < earlier.metrics.size())
    return false;
  for (SensorId id = 0; id < earlier.sensors.size(); ++id) {
    const Sensor& sensor = earlier.sensors[id];
    if (edited.sensors[id].name != sensor.name || edited.sensors[id].segment != sensor.segment ||
        !has_same_steps(edited.metric_of(id), earlier.metric_of(id)))
      return false;
  }
  return true;
}

std::vector<SensorId> successors_in(const Campus& edited, const Campus& first) {
  std::vector<SensorId> ids(first.sensors.size());
  std::iota(ids.begin(), ids.end(), 0);
  std::optional<SensorIndex> index;
  for (SensorId& id : ids) {
    if (!edited.sensors[id].retired() || first.sensors[id].retired()) continue;
    if (!index) index.emplace(edited);
    const std::optional<SensorId> next = index->find(first.sensors[id].name);
    if (next && !edited.sensors[*next].retired() &&
        has_same_steps(edited.metric_of(*next), first.metric_of(id)))
      id = *next;
  }
  return ids;
}

}  // namespace grove
