#include "sim_gateway/upset_watch.h"

namespace grove::sim {

void UpsetWatch::upset_all(Micros until, bool is_restore) {
  diary_.upsets.push_back({stage_.auditor.final_below(), until, is_restore});
}

void UpsetWatch::end_all(Micros until) {
  for (Upset& upset : diary_.upsets) {
    if (upset.until == never) upset.until = until;
  }
}

void UpsetWatch::look() {
  if (is_stopped_) return;
  stage_.network.after(100 * millisecond, [this] { look(); });
  const Campus& campus = *stage_.campus;
  const Roll& roll = stage_.auditor.roll();
  std::map<std::string_view, Tenancy> tenancies;
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    const auto sensor = diary_.sensors.find(campus.sensors[id].name);
    if (sensor == diary_.sensors.end() || campus.sensors[id].retired()) continue;
    tenancies[sensor->first] = id < roll.seats().size()
                                   ? Tenancy{id, roll.seats()[id].fresh_starts, roll.is_bound(id)}
                                   : Tenancy{id};
  }
  are_all_bound_ = std::ranges::all_of(tenancies, [](const auto& each) { return each.second.is_bound; });
  for (auto& [name, sensor] : diary_.sensors) {
    const Tenancy& present = tenancies[name];
    const Tenancy& former = tenancies_[name];
    if (present == former) continue;
    if (former.is_bound) sensor.upsets.push_back({final_below_});
    if (present.is_bound) sensor.upsets.back().until = true_clock_offset + stage_.network.now();
  }
  tenancies_ = std::move(tenancies);
  final_below_ = stage_.auditor.final_below();
}

}  // namespace grove::sim
