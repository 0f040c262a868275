#include "protocol/ledger/prepared_campus.h"

#include <utility>

#include "base/errors.h"
#include "model/campus/alike_sensors.h"

namespace grove {

PreparedCampus::PreparedCampus(std::shared_ptr<const Campus> whole, std::string stored_form)
    : campus(std::move(whole)),
      stored(std::move(stored_form)),
      namesakes(std::make_shared<const Namesakes>(*campus)),
      ends_of_alike_sensors(grove::ends_of_alike_sensors(*campus, OwnTags::matter)),
      runs(series_runs(*campus)) {
  for (SensorId first = 0; const SensorId end : ends_of_alike_sensors) {
    const Sensor& sensor = campus->sensors[first];
    if (sensor.retired()) retired.append({first, end});
    for (SensorId id = first; id < end; ++id) {
      if (sensor.retired() || sensor.added_in > 1 || namesakes->has_any(id)) edited.append(id);
    }
    first = end;
  }
}

std::shared_ptr<const PreparedCampus> PreparedCampus::from(std::string_view stored_form) {
  auto campus = std::make_shared<const Campus>(decode_numbered(stored_form));
  require_format(!campus->is_slice(), "the log has only one site's slice of a campus");
  return std::make_shared<const PreparedCampus>(std::move(campus), std::string(stored_form));
}

}  // namespace grove
