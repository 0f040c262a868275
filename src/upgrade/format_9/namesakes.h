#pragma once

#include <memory>
#include <span>
#include <vector>

#include "model/campus/campus.h"
#include "model/moments/round_set.h"

namespace grove::format_9 {

// The rounds in which the campus has this id in service. `version_starts` begins with that of version 1.
RoundRange service_of(const Sensor& sensor, std::span<const Round> version_starts);

// The ids that edits have given to one sensor, for every sensor of a campus.
class Namesakes {
 public:
  explicit Namesakes(const Campus& campus);

  bool has_any(SensorId sensor) const { return steps_[sensor] != 0; }
  // Calls visit(SensorId) for each of the sensor's other ids.
  template <class Visit>
  void for_each(SensorId sensor, Visit visit) const {
    for (SensorId other = next(sensor); other != sensor; other = next(other)) visit(other);
  }

  // The same, and for this one.
  template <class Visit>
  void for_all(SensorId sensor, Visit visit) const {
    visit(sensor);
    for_each(sensor, visit);
  }

 private:
  // The ids of a sensor form a ring.
  SensorId next(SensorId sensor) const { return sensor + steps_[sensor]; }

  IdTable<SensorId> steps_;  // To the next id. The one from the last to the first wraps around.
};

// The rounds in which each id stands in for its namesakes, in order of id.
using StandInsBySensor = std::vector<std::pair<SensorId, std::shared_ptr<const RoundSet>>>;

}  // namespace grove::format_9
