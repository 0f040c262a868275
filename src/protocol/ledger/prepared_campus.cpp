#include "protocol/ledger/prepared_campus.h"

#include <utility>

#include "model/campus/alike_sensors.h"

namespace grove {

PreparedCampus::PreparedCampus(std::shared_ptr<const Campus> whole, std::string stored_form)
    : campus(std::move(whole)),
      stored(std::move(stored_form)),
      namesakes(std::make_shared<const Namesakes>(*campus)),
      ends_of_alike_sensors(grove::ends_of_alike_sensors(*campus)) {
  for (SensorId first = 0; const SensorId end : ends_of_alike_sensors) {
    if (campus->sensors[first].retired()) retired.append({first, end});
    first = end;
  }
}

}  // namespace grove
