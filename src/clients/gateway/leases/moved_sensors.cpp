#include "clients/gateway/leases/moved_sensors.h"

#include <utility>

namespace grove::gateway {

void MovedSensors::note_goodbye(const OpenRounds& left, HistoryId history, const Campus& campus) {
  if (std::exchange(history_, history) != history) by_former_id_.clear();
  std::shared_ptr<const OpenRounds> shared;
  for (const SensorId sensor : left.sensors) {
    if (sensor >= campus.sensors.size() || !campus.sensors[sensor].retired()) continue;
    if (!shared) shared = std::make_shared<const OpenRounds>(left);
    by_former_id_[sensor] = shared;
  }
}

std::vector<MovedSensors::Past> MovedSensors::take(const LeaseTerms& terms,
                                                   std::span<const SensorId> inherited,
                                                   std::span<const FormerId> formers, HistoryId history) {
  if (std::exchange(history_, history) != history) by_former_id_.clear();
  for (const SensorId sensor : terms.sensors) by_former_id_.erase(sensor);
  // Edits that followed each other may have left ids in between without a lease. If one had, the starts show
  // it.
  std::map<SensorId, SensorId> latest;
  for (const auto& [sensor, former] : formers) {
    if (std::ranges::binary_search(terms.sensors, sensor) && by_former_id_.contains(former))
      latest[sensor] = former;
  }
  std::vector<Past> pasts;
  for (const auto& [sensor, former] : latest) {
    const auto entry = by_former_id_.extract(former);
    if (!entry) continue;
    const OpenRounds& left = *entry.mapped();
    const bool has_had_lease = terms.starts[terms.position_of(sensor)] > left.passed_below ||
                               std::ranges::binary_search(inherited, sensor);
    if (has_had_lease) continue;
    const Round start = left.starts[std::ranges::lower_bound(left.sensors, former) - left.sensors.begin()];
    pasts.push_back({sensor, former, std::max({start, left.sealed_below, left.paged_from}), entry.mapped()});
  }
  return pasts;
}

}  // namespace grove::gateway
