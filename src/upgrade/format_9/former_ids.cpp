// A sender that trails an edit still has rows for its sensors' former ids. It sends them under the new ones,
// and they count in the series of their rounds.
#include "upgrade/format_9/leases.h"

namespace grove::format_9 {

std::optional<SensorId> Leases::predecessor_of(SensorId sensor, const Campus& campus,
                                               const Namesakes& namesakes) const {
  std::optional<SensorId> last;
  namesakes.for_each(sensor, [&](SensorId other) {
    if (other < sensor) last = std::max(last.value_or(0), other);
  });
  if (!last || campus.sensors[*last].retired_in != campus.sensors[sensor].added_in ||
      &campus.metric_of(*last) != &campus.metric_of(sensor))
    return std::nullopt;
  const Lease* const holder = last_holder_of(*last);
  return holder != nullptr && holder->binding ? std::nullopt : last;
}

std::vector<FormerSeries> Leases::former_series_of(SensorId sensor, Round first, const Campus& campus,
                                                   const Namesakes& namesakes,
                                                   std::span<const Round> version_starts) const {
  std::vector<FormerSeries> formers;
  for (auto id = predecessor_of(sensor, campus, namesakes); id; id = predecessor_of(*id, campus, namesakes)) {
    const Round end = service_of(campus.sensors[*id], version_starts).end;
    if (end <= first) break;
    // Two edits in one round leave an id with none.
    if (!formers.empty() && formers.back().end == end) formers.pop_back();
    formers.push_back({campus.sensors[*id].series, end});
  }
  std::ranges::reverse(formers);
  return formers;
}

}  // namespace grove::format_9
