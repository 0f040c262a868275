#include "protocol/ledger/earlier_rounds.h"

#include <map>

namespace grove {
namespace {

// Results add up the definitions of a metric that have the same unit.
bool share_rows(const Campus& campus, SensorId one, SensorId other) {
  const auto group_of = [&](SensorId id) {
    return std::tie(campus.metric_of(id).name, campus.metric_of(id).unit,
                    campus.series[campus.sensors[id].series].group);
  };
  return group_of(one) == group_of(other);
}

void append(std::vector<FormerPlace>& places, const FormerPlace& one) {
  FormerPlace* const last = places.empty() ? nullptr : &places.back();
  if (last != nullptr && last->series == one.series && last->first_sensor + last->count == one.first_sensor &&
      last->first_former + last->count == one.first_former) {
    ++last->count;
  } else {
    places.push_back(one);
  }
}

std::vector<SensorsFrom> listed(const std::map<Round, SensorSet>& by_round) {
  std::vector<SensorsFrom> list;
  list.reserve(by_round.size());
  for (const auto& [round, sensors] : by_round) list.push_back({sensors, round});
  return list;
}

}  // namespace

EarlierRounds EarlierRounds::of(const SensorSet& sensors, const Campus& campus, const Namesakes& namesakes,
                                std::span<const Round> version_starts, Round final_below) {
  EarlierRounds found;
  std::map<std::uint32_t, std::vector<FormerPlace>, std::greater<>> by_version;
  std::map<Round, SensorSet> closed_below;
  std::map<Round, SensorSet> removals;
  sensors.for_each([&](SensorId sensor) {
    if (const std::uint32_t version = removed_in(sensor, campus, namesakes); version != 0)
      removals[version_starts[version - 1]].append(sensor);
    SensorId counting = sensor;
    for (SensorId id = sensor;;) {
      const std::uint32_t version = campus.sensors[id].added_in;
      const Round edited_at = service_of(campus.sensors[id], version_starts).first;
      if (edited_at <= final_below) break;
      const std::optional<SensorId> former = namesakes.former_of(id);
      const bool counts_alike = former && &campus.metric_of(*former) == &campus.metric_of(sensor);
      if (!former || campus.sensors[*former].retired_in != version ||
          !(counts_alike || share_rows(campus, *former, counting))) {
        closed_below[edited_at].append(sensor);
        break;
      }
      id = *former;
      if (!counts_alike || campus.sensors[id].series == campus.sensors[counting].series) continue;
      counting = id;
      append(by_version[version], {sensor, 1, edited_at, counting, campus.sensors[id].series});
    }
  });
  for (const auto& [version, places] : by_version)
    std::ranges::copy(places, std::back_inserter(found.places));
  found.closed_below = listed(closed_below);
  found.removals = listed(removals);
  return found;
}

}  // namespace grove
