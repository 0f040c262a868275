#pragma once

#include <memory>
#include <string>
#include <vector>

#include "model/campus/series_runs.h"
#include "model/moments/sensor_set.h"
#include "protocol/ledger/namesakes.h"

namespace grove {

// A campus with all that the ledger works out from it alone. Each part takes a look at every sensor, so
// whoever has an edit before the event loop does prepares it there. It never changes, and any thread may read
// it.
struct PreparedCampus {
  explicit PreparedCampus(std::shared_ptr<const Campus> whole, std::string stored_form = {});
  // Throws MalformedInput.
  static std::shared_ptr<const PreparedCampus> from(std::string_view stored_form);

  std::shared_ptr<const Campus> campus;
  std::string stored;  // If it is not empty, decode_numbered() makes exactly this campus of it.
  std::shared_ptr<const Namesakes> namesakes;
  SensorSet retired;
  SensorSet edited;  // The ids that any edit has added, retired or given a namesake.
  std::vector<SensorId> ends_of_alike_sensors;  // Their own tags matter.
  SeriesRuns runs;
};

}  // namespace grove
