#include "model/campus/alike_sensors.h"

#include <tuple>

namespace grove {

std::vector<SensorId> ends_of_alike_sensors(const Campus& campus, OwnTags own_tags) {
  const IdTable<Sensor>& sensors = campus.sensors;
  const auto traits_of = [&](SensorId id) {
    const Sensor& sensor = sensors[id];
    return std::tuple(sensor.series, sensor.segment, sensor.hold, sensor.added_in, sensor.retired_in,
                      own_tags == OwnTags::matter ? sensor.own_tags : 0);
  };
  std::vector<SensorId> ends;
  for (SensorId end = 1; end <= sensors.size(); ++end) {
    if (end == sensors.size() || traits_of(end) != traits_of(end - 1)) ends.push_back(end);
  }
  return ends;
}

}  // namespace grove
