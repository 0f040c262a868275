#include "upgrade/format_9/cohorts.h"

#include <utility>

namespace grove::format_9 {

void Cohorts::update(const Frontiers& frontiers, const Rules& rules) {
  const std::vector<std::uint64_t>& versions = frontiers.page_versions();
  pages_.resize(versions.size());
  for (SensorId index = 0; index < pages_.size(); ++index) {
    Page& page = pages_[index];
    if (std::exchange(page.version, versions[index]) == versions[index]) continue;
    for (const Cohort& cohort : page.cohorts) completeness_.remove(cohort.source);
    const SensorId first = index * Frontiers::page_sensors;
    page.cohorts = cut(
        {first, std::min(first + Frontiers::page_sensors, static_cast<SensorId>(frontiers.size()))}, rules);
  }
}

std::vector<Cohorts::Cohort> Cohorts::cut(SensorRange sensors, const Rules& rules) {
  std::vector<Cohort> cohorts;
  std::vector<Completeness::Stake> stakes;
  for (SensorId first = sensors.first, id = first; id < sensors.end; ++id) {
    stakes.push_back(rules.stake_of(id));
    if (id + 1 < sensors.end && rules.are_alike(id, id + 1)) continue;
    cohorts.push_back({{std::exchange(first, id + 1), id + 1}, completeness_.add(std::exchange(stakes, {}))});
  }
  return cohorts;
}

}  // namespace grove::format_9
